#!/bin/bash
# The store is slow but steady: a checkpoint takes 16 s each way. A durable pin leaves the last two saved, so the nodes begin to read it back, and the job then finishes.
# Wrong: the last drain starts no stream until those reads have ended. After --node-wait, `kedge run` fails with "its drain made no progress", and other nodes resume from the pin.
# Right (run.md): the last checkpoint becomes durable. With CONTROL=1 the first checkpoint is not pinned.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network run
unset KEDGE_SOCKET; build_rank; export KB=16384
need paced-store
run --node-wait 6s --hosts 'a[1-2]' -- "$T/rank" "$(control && echo 1 || echo p1)" durable awaitgo 2 3 sleep1 4 >log 2>&1 &
job=$!
await grep -q '^rank 0 durable step 1' log; pace 2MB/s; await op drain --wait; touch go
wait $job; status=$?
cat log; pace 1GB/s
run --hosts 'b[1-2]' -- "$T/rank" >next 2>&1
grep -q '^rank 0 restored step 4' next || wrong "status $status, and other nodes have $(grep '^rank 0 restored' next): $(tail -n 1 log)"
right "the last checkpoint is durable"
