#!/bin/bash
# A rank with a lease has a thread that waits for signals in sigwait. The rank is suspended for 6 s, as by `scontrol suspend`, and meanwhile its directory changes and its cluster loses its majority.
# Wrong: the thread is out of its system call after the stop. The library looks just then, gives it a timer for the lease that has already ended, and so sends it SIGURG.
# Right (P10b; docs/integrate.md: no signal to a thread in sigwait): it gets none. With CONTROL=1 the rank is suspended for 1 s.
. "$(dirname "$0")/../../lib/lib.sh" local
build signal-waiter.c
cluster up --nodes 3 --racks 3
KEDGE_NODES=node0 on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN=first KEDGE_FENCE=1 ./model >log 2>&1 & job=$!
await test -s pids
kill -STOP "$(<pids)"; touch change; cluster kill node1; cluster kill node2; sleep "$(control && echo 1 || echo 6)"; kill -CONT "$(<pids)"
await test -e continued
touch end
wait $job || no_setup "status $?: $(cat log)"
[ -e signals ] || right "the waiting thread got no signal"
wrong "the waiting thread got these signals: $(xargs <signals)"
