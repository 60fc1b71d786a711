#!/bin/bash
# Kedge learns the size of state by value only in the save. On a node with no huge pages, 2 GiB of new buffer take over KEDGE_MAX_STALL to touch,
# so a new job's first save was skipped, and so was each save of a state that had grown. It needs 9 GiB.
# Right: both are saved, as they are when regions are protected beforehand.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock KEDGE_STORE=$S
build fortran-first-save-skipped.f90
no_huge_pages='import ctypes, os, sys; ctypes.CDLL(None).prctl(41, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])'
python3 -c "$no_huge_pages" "$K" agent --dir "$T/disk" --domain r0 --nodes 1 --listen 127.0.0.1:0 2>agent.log &
await "$K" status
KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 timeout -s KILL 300 python3 -c "$no_huge_pages" ./model >log 2>&1 || no_setup "$(cat log)"
cat log
grep -q 'its buffer w.* not ready' log && wrong "a save was skipped for pages that nobody could have made ready"
grep -q 'was saved' log || no_setup "the agent answered neither call in time"
right "no save was skipped for its new pages"
