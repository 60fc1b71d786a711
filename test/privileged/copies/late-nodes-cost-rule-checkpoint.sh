#!/bin/bash
# The rule keeps every tenth step, and the store lags: step 30 is durable, and step 20 waits on the nodes, which have the 8 states of disk that
# memory.md asks for, with one to spare. Two nodes are away for a short while, as for a reboot. The job goes on with spares. They return with their disks.
# Wrong: the others have dropped their parts of step 20 meanwhile, although no call lacked room. It is lost.
# Right (promise 7): "Lack of room never costs ... one that the rule names". It is whole again, and is drained.
# With CONTROL=1 the disks are larger.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
disk=72MiB; ! control || disk=500MiB
start() { local n; for n; do agent "$n" "r${n#?}" A --nodes 6 --disk $disk --restore-wait 2s --keep-durable 2,10steps:50 --drain-rate 4MB/s; done; up 6; }
start n0 n1 n2 n3 n4 n5
play first "n0 n1 n2 n3" 1 10 20 30 || no_setup "$(cat first)"
await holds list "j[-1]['state'] == 'durable'"
op list; id=$(saved_id first 20)
newest=$(basename "$(ls -t n0/*/bundles/*.bundle | head -n 1)")
away=($(ls n?/*/bundles/"${newest:0:16}"*.bundle | cut -d/ -f1))
[ ${#away[@]} = 2 ] || no_setup "holders: ${away[*]}"
stop "${away[@]}"; start s6 s7
nodes="n0 n1 n2 n3"; nodes=${nodes/${away[0]}/s6}; nodes=${nodes/${away[1]}/s7}
launch second "$nodes" r31 r32 touchidle awaitgo
await test -e idle; sleep 15
start8() { local n; for n; do agent "$n" "r${n#?}" A --nodes 6 --disk $disk --restore-wait 2s --keep-durable 2,10steps:50 --drain-rate 4MB/s; done; up 8; }
start8 "${away[@]}"
within 60 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)"; whole=$?
touch go; ended; grep '^rank 0' second; op list; op events | grep -i 'lost\|room'
[ $whole = 0 ] || wrong "step 20, which the rule names, is lost, although all its holders are back with their disks"
right "step 20 is durable"
