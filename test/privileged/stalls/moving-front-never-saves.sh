#!/bin/bash
# A front moves through a mesh, so that before each plain call another of four ranks in C grows from 50 to 500 MiB.
# Buffers are on small pages, KEDGE_MAX_STALL is 0.1 s to keep the sizes small, and there is no fault.
# Wrong: no buffer can grow ahead of such a state, so every call is skipped for one rank's new pages, and the job never saves.
# Right (snapshots.md): no third call in a row is skipped for them. With CONTROL=1 the calls are required.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy UNTOUCHED=1 GOMAXPROCS=4 KEDGE_MAX_STALL=0.1
build resizer.c rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
call=plain; ! control || call=required
words=(size50 required)
for sizes in 500,50 50,500,50 50,50,500,50 50,50,50,500; do words+=(nap1000 "size$sizes" "$call"); done
play job "n0 n0 n1 n1" "${words[@]}" && [ "$(grep -c 'step 1 required result 0' job)" = 4 ] || no_setup "$(cat job)"
skipped=$(grep 'not ready' job | cut -d ' ' -f 4 | sort -u | xargs)
[[ $skipped != *"2 3 4"* && $skipped != *"3 4 5"* ]] || wrong "steps $skipped were skipped for new pages"
right "these steps were skipped for new pages: ${skipped:-none}"
