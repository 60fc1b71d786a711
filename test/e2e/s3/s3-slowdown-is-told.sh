#!/bin/bash
# A bucket refuses one part of an upload with SlowDown, and then the upload's end, each for more tries than a request usually gets.
# Right: the status and the agent's log say so, and the upload is never begun again. There is no control, since this asks for the refusals' traces.
. "$(dirname "$0")/../../lib/lib.sh" ruled
build_rank; export KEDGE_SOCKET=$T/sock KB=20000
rules 'refuse 1000 ^PUT .*partNumber=2'
timeout 200 "$K" run --store "$S" --agent "--dir $T/disk" --agent-log agent.log -- ./rank 1 >log 2>&1 &
job=$!
within 100 grep -qs 'sending a part to the store again.*SlowDown' agent.log || wrong "the agent's log does not say so"
is_told() { op status | tr -s ' \n' ' ' | grep -q 'refuses some of the drain.*SlowDown'; }
within 100 is_told || wrong "the status does not say so: $(op status)"
rules 'refuse 9 ^POST .*uploadId'
wait $job || wrong "$(cat log)"
[ "$(grep -c '^pass POST .*bundle?uploads' g.log)" = 1 ] || wrong "the upload was begun again"
right "one upload bore the refusals, and they were told"
