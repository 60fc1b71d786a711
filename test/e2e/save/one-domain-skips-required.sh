#!/bin/bash
# A job in one rack saves through the store. Its first drain takes 16 s, and --attempt-deadline is 5 s. Its last call, a required one, is made during that drain.
# Wrong: that call is skipped at the deadline, though the drain moves all the time.
# Right (faults.md): it waits its turn, and the job ends with both durable. With CONTROL=1 the deadline is longer than a drain.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET; build_rank
run_flags+=(--ranks 1 --agent "--drain-rate 250kB/s --attempt-deadline $(control && echo 2m || echo 5s)")
KB=4096 GO_ON=1 run -- "$T/rank" c1 c2 >log 2>&1; status=$?
cat log
[ $status = 0 ] && [[ $(steps durable) == *2 ]] || wrong "status $status, and the durable steps are $(steps durable)"
right "the required call waited for the store"
