#!/bin/bash
# A rank in C has had two calls in a row skipped. It refines its mesh, from 100 to 6,000 MiB, just before a plain call. Buffers are on small pages.
# Wrong: lest the job never save, that call touches all its new pages, for longer than max_stall.
# Right (promise 6): it takes at most max_stall, here 0.25 s, more of the thread's own time than a copy of that state. With CONTROL=1 the state was that large before.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy GOMAXPROCS=4 KEDGE_MAX_STALL=0.25
build refiner.c rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n1 r1 A --heartbeat 2s
# A call that a busy agent answers too late never gets to its pages, and shows nothing. A new agent has a new buffer.
for log in job{1..10}; do
  agent n0 r0 A --heartbeat 2s; up 2
  play "$log" n0 2 || no_setup "$(cat "$log")"
  grep -q 'did not answer in time' "$log" || break
  stop n0; up 1
done
! grep -q 'did not answer in time' "$log" || no_setup "$(cat "$log")"
beyond=$(sed -n 's/.*beyond a copy: //p' "$log")
((${beyond:?} <= 250)) && right "the call took $beyond ms more than a copy"
wrong "the call took $beyond ms more than a copy"
