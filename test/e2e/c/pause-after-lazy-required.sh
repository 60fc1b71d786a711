#!/bin/bash
# A rank with 4 GiB, on a node with no huge pages, takes a KEDGE_DEFERRED | KEDGE_REQUIRED checkpoint into a new buffer, and its agent stalls. The next call has no
# flags, but finishes the first snapshot with the first call's unlimited patience, and must first map every page of the buffer. It needs 10 GiB.
# Right (promise 6): the plain call takes at most one copy plus 0.5 s. So it goes once over the state and once over the buffer, and sleeps for at most 0.6 s.
# CONTROL=1: the first call is only KEDGE_DEFERRED.
# Runs alone, since it times a call.
. "$(dirname "$0")/../../lib/lib.sh"
build lazy-required.c lazy-required
no_huge_pages='import ctypes, os, sys; ctypes.CDLL(None).prctl(41, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])'
# measure MIB [count]: runs the rank beside a new agent, and sets $out.
measure() {
  export KEDGE_SOCKET=$T/$1.sock KEDGE_STORE=$T/store-$1
  new_store "$KEDGE_STORE"
  /usr/bin/python3 -c "$no_huge_pages" "$K" agent --dir "$T/disk-$1" --domain r0 --nodes 1 --socket "$KEDGE_SOCKET" --listen 127.0.0.1:0 2> agent.log & own+=($!)
  within 120 eval '"$K" status >/dev/null 2>&1' || no_setup "$(tail -1 agent.log)"
  out=$(KEDGE_RUN=a KEDGE_RANK=0 KEDGE_SIZE=1 timeout -s KILL 240 ./lazy-required "$1" "${own[-1]}" $([ -n "$CONTROL" ] && echo plain || echo required) "${@:2}") || no_setup "$out"
}
measure 1024 count
((touched = out)) || [ -n "$CONTROL" ] || no_setup "the kernel counted no page"
measure 4096
read -r code faults slept busy copy <<< "$out"
# The time that the call waits for a core is left out, since the promise gives each rank its own.
took="the plain call returned $code, made $faults faults, computed for $busy ms and slept for $slept ms; one copy took $copy ms meanwhile; with 1024 MiB it went over $touched"
if [ -n "$CONTROL" ]; then
  # Only a required call has to have mapped the pages, so this one may spend its 0.5 s on them.
  ((slept <= 600 && busy + slept <= copy + 600)) && right "$took"
else
  # A fault maps at most 16 of the buffer's million pages. The count of MiB holds the call to one copy.
  # Its time on a core varies with the load, so that limit is wide, and is for work that the count cannot see.
  ((faults < 4096 && slept <= 600 && touched <= 2 * 1024 + 64 && busy <= 2 * copy)) && right "$took"
fi
wrong "$took"
