#!/bin/bash
# A VeloC program saves its state at step 10, writes histories 15 and 20, goes back to its state within the run, as after an instability, and writes history 15 again.
# That is refused, though a new launch may do just the same. Right: the manual lets a name that is only written and has no regions "repeat the versions that came after the one that it restarted from".
# With CONTROL=1 a new launch does the restart.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
calls=(write:history:10 save:state:10 write:history:15 write:history:20 wait)
if control; then ranks 2 ./model "${calls[@]}" >log 2>&1 || no_setup "$(cat log)"; calls=(); fi
ranks 2 ./model "${calls[@]}" restart:state write:history:15 wait >log 2>&1 && right "the job went on"
grep -q 'gone back from version 20 of history' log || no_setup "$(cat log)"
wrong "$(grep -m1 'gone back' log)"
