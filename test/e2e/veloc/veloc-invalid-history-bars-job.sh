#!/bin/bash
# A VeloC program saves state 10, writes histories 15 to 30, and crashes. The next launch restarts, and its history 15 is not valid, as when a write fails. It goes on, saves state 17, and crashes.
# The failed attempt made Kedge forget how far the run had come, so state 17's marker names the abandoned history 30. Every later launch is refused its history 20.
# Right: a name that is only written may repeat the versions after the restart. With CONTROL=1 history 15 is valid.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
ranks 2 ./model write:history:10 save:state:10 write:history:{15,20,25,30} wait crash >log 2>&1 || no_setup "$(cat log)"
attempt=spoil; control && attempt="write"
ranks 2 ./model restart:state $attempt:history:15 save:state:17 crash >log 2>&1 || no_setup "$(cat log)"
for _ in 1 2; do ranks 2 ./model restart:state write:history:20 wait >log 2>&1 && right "the job went on"; done
grep -q 'has not restarted from history' log || no_setup "$(cat log)"
wrong "two launches in a row were refused history 20"
