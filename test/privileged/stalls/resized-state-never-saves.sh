#!/bin/bash
# A rank in C adapts its mesh before each plain call, so that its state swings between 2,000 and 2,600 MiB. Buffers are on small pages, and there is no fault.
# Wrong: each call needs a new mapping, which takes more than max_stall, and is skipped.
# Right (the brief's saves every 5 minutes): no call is skipped for its pages, but for the first at the larger size (promise 6).
# With CONTROL=1 the calls are required.
# Runs alone, since a call on a busy machine may pass max_stall anyway.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy UNTOUCHED=1 GOMAXPROCS=4
build resizer.c rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
call=plain; ! control || call=required
play job n0 size2000 required nap2000 size2600 $call nap2000 size2000 $call nap2000 size2600 $call && grep -q 'step 1 required result 0' job || no_setup "$(cat job)"
cat job
! grep -v 'step 2 plain' job | grep 'not ready' || wrong "calls were skipped for pages that their buffer had had before"
right "$(grep -c 'result 0' job) of 4 calls were saved, and none after the first growth was skipped for its pages"
