#!/bin/bash
# A rank in C refines its mesh, from 100 to 6,000 MiB, just before a plain call. Buffers are on small pages, and there is no fault.
# Wrong: the call touches its whole new buffer, for longer than max_stall.
# Right (promise 6): it takes at most 0.5 s more of the thread's own time than a copy of that state. With CONTROL=1 the state was that large before.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy GOMAXPROCS=4
build refiner.c rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
play job n0 || no_setup "$(cat job)"
beyond=$(sed -n 's/.*beyond a copy: //p' job)
((${beyond:?} <= 500)) && right "the call took $beyond ms more than a copy"
wrong "the call took $beyond ms more than a copy"
