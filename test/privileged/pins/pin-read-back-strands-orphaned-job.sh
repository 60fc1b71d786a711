#!/bin/bash
# The store is slow but steady: a checkpoint takes 2 minutes each way. The nodes are reading an old pin back when the job takes a new pin, and `kedge run` is killed.
# Wrong: the drain starts no stream until those reads have ended. The agents take that for a store that stands still, and leave after a minute, without the new pin.
# Right (lost-launcher.md): they drain it, and the same command resumes from there on any hosts. With CONTROL=1 the first checkpoint is not pinned.
# Takes about 100 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network run
unset KEDGE_SOCKET; build_rank; export KB=16384
need paced-store
"$K" run "${run_flags[@]}" --hosts 'a[1-2]' -- "$T/rank" "$(control && echo 1 || echo p1)" durable awaitgo 2 3 sleep1 p4 sleep1000 >log 2>&1 &
job=$!
await grep -q '^rank 0 durable step 1' log; pace 270kB/s; await op drain --wait; touch go
await grep -q '^rank 0 saved step 4' log
agents=$(pgrep -f "^[^ ]*kedge agent .*$T/") || no_setup "no agents"
{ kill -9 $job; wait $job; } 2>/dev/null; killed=$SECONDS
have_left() { local each; for each in $agents; do [ ! -e "/proc/$each" ] || return 1; done; }
within 85 have_left || pace 1GB/s # they have outlasted their minute
within 120 have_left || no_setup "the agents stay"
echo "the agents left $((SECONDS - killed)) s after the kill"
pace 1GB/s; op list
run --hosts 'b[1-2]' -- "$T/rank" >next 2>&1; status=$?
cat next
grep -q '^rank 0 restored step 4' next || wrong "the pin of step 4 was saved, but other hosts have $(grep '^rank 0 restored' next), and end with $status"
right "the agents drained the pin"
