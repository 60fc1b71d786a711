#!/bin/bash
# A job that runs without `kedge run` makes its last checkpoint durable. The leader's agent, whose node has a rank, dies just as the ranks close.
# They all exit with 0, and the agent starts again.
# Wrong: `kedge status` says for good that the job has failed and stands still.
# Right: the finished job is not CRITICAL.
# With CONTROL=1 the leader dies after the job has ended.
. "$(dirname "$0")/../../lib/lib.sh" agents
node() { agent "$1" "r$1" A --nodes 3 --restore-wait 3s; }
for n in n0 n1 n2; do node $n; done; up 3
launch first "n0 n1 n2" 1 durable sleep1 touchready awaitgo
await test -e ready
leader=$(op status | sed -n '1s/.*leader //p')
control || stop "$leader"
touch go; ended || right "the job was told of a failure"
! control || { sleep 2; stop "$leader"; }
up 2; op list >/dev/null
node "$leader"; up 3; sleep 5
op status
within 20 holds status "j['summary']['level'] != 'critical'" || wrong "the job closed and exited with 0, and with every node back the status says: $(op status | sed -n 1,2p | xargs -d '\n' | tr -s ' ')"
right "the status is $(ask status "j['summary']['level']")"
