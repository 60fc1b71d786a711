#!/bin/bash
# The user edits rank 0's file of an SCR job's step 3. The next run reads that, and puts its own checkpoint at the same paths. That checkpoint is lost
# with the nodes, and the store is as if it had never been drained. The job then goes on twice more, and is rolled back to step 3 each time.
# The second time, the user has deleted the edit.
# Wrong: the job goes back to step 3 without the edit, with status 0. Or an edit that was deleted comes back.
# Right (veloc-scr.md, "Any later restart from the edited checkpoint"): it reads the edit, until that is deleted. With CONTROL=1 the edit is not replaced before the loss.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
up() { cluster up --nodes 2 --racks 2 --plain-store --restore-wait 2s; }
# expect STEPS STARTS WHEN
expect() {
  job "$1" >../log || wrong "$3, the job fails: $(cat ../log)"
  [ "$(starts ../log)" = "$2" ] || [ "$(starts ../log)" = "${2#* } ${2% *}" ] || wrong "$3, the ranks start at $(starts ../log), and not at $2"
}
up
job 3 >../log && edited=$(kept id | awk '{print $NF}') && on "$K" pin "$edited" || no_setup "the first run"
cluster down; cp -a "$C/store" ../store; up
echo 9 >restart/state.0
expect "$(control && echo 0 || echo 1)" "9 3" "after the edit"
cluster down; rm -r "$C"/node? "$C/store"; mv ../store "$C/store"; up
expect 0 "9 3" "after the loss"
expect 1 "9 3" "in the run after that"
on "$K" rollback "$edited" || no_setup "the first rollback"
expect 0 "9 3" "after a rollback"
rm restart/state.0
expect 1 "3 3" "once the edit is deleted"
on "$K" rollback "$edited" || no_setup "the second rollback"
expect 0 "3 3" "after the second rollback"
right "the edit lasts until it is deleted"
