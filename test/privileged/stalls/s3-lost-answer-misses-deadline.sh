#!/bin/bash
# A job has --deadline 70s. After its first durable checkpoint, the bucket's gateway never answers one write to the log. It answers every other request at once.
# Wrong: the leader waits two minutes for that answer, and nothing more becomes durable. On other nodes, all the later work is lost.
# Right: it asks again, and the last checkpoint is durable by the deadline.
# CONTROL=1: every request is answered.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build counter.c
EVERY=30 "$K" run --store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --hosts a1,a2 --deadline 70s -- ./model 100000 >log 2>&1 & run=$!
await holds status "any(c['state'] == 'durable' for c in j['checkpoints'])"
control || rules 'mute 1 ^PUT .*/log/0'
wait $run; status=$?
cat log
last=$(sed -n 's/^counter stops at step //p' log) durable=$(steps durable)
[ -n "$last" ] || no_setup "the job has not stopped by itself"
[ "${durable##* }" = "$last" ] || wrong "status $status: the job stopped at step $last, and the newest durable step is ${durable##* }"
right "step $last is durable"
