#!/bin/bash
# A rank with 4 GiB, on a node with no huge pages, takes a KEDGE_DEFERRED | KEDGE_REQUIRED checkpoint into a new buffer, and its agent stalls. The next call has no
# flags, but finishes the first snapshot with the first call's unlimited patience, and must first map every page of the buffer. It needs 9 GiB.
# Right (promise 6): the plain call takes at most one copy plus 0.5 s. The script allows 0.1 s more.
# CONTROL=1: the first call is only KEDGE_DEFERRED.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
build lazy-required.c lazy-required; export KEDGE_STORE=$T/store
no_huge_pages='import ctypes, os, sys; ctypes.CDLL(None).prctl(41, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])'
/usr/bin/python3 -c "$no_huge_pages" "$K" agent --dir "$T/disk" --domain r0 --nodes 1 --socket "$KEDGE_SOCKET" --listen 127.0.0.1:0 2> agent.log & own+=($!)
within 60 eval '"$K" status >/dev/null 2>&1' || no_setup "$(tail -1 agent.log)"
out=$(KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 timeout -s KILL 120 ./lazy-required 4096 "${own[0]}" $([ -n "$CONTROL" ] && echo plain || echo required)) || no_setup "$out"
read -r code faults slept busy copy <<< "$out"
# The time that the call waits for a core is left out, since the promise gives each rank its own.
took="the plain call returned $code, made $faults faults, computed for $busy ms and slept for $slept ms; one copy took $copy ms meanwhile"
# A fault maps at most 16 of the buffer's million pages. Only a required call has to have mapped them.
{ [ -n "$CONTROL" ] || ((faults < 4096)); } && ((slept <= 600 && busy + slept <= copy + 600)) && right "$took"
wrong "$took"
