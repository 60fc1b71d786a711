#!/bin/bash
# A VeloC program saves its state and then writes a history file, and crashes once that is saved. It restarts from the state, and finishes.
# Only the name that a run restarts from is placed, so the history's path keeps the version before for good, with no message.
# Right: the saved history is at its original path. With CONTROL=1 the program waits before it crashes.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
waits=(); control && waits=(wait)
ranks 2 ./model write:history:10 save:state:20 write:history:20 "${waits[@]}" crash >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model restart:state save:state:25 >log 2>&1 || no_setup "$(cat log)"
"$K" list --store "$T/k/store" | grep 'history 20' || no_setup "history 20 was not saved"
[ "$(cat history.[01])" = $'20\n20' ] && right "the history was placed"
wrong "history 20 is saved and the job has finished, but its path has version $(cat history.0)"
