#!/bin/bash
# A store is backed up at step 10. In their next allocation, nodes a and b save step 20. The backup is put back, and nodes c and e save step 30 under the same ID.
# A later allocation has a and b. Nodes c and e join it after --restore-wait, and only then is the job launched.
# Wrong: step 20 has taken the ID, so step 30's record is ignored and its copies are deleted. The job resumes from step 10, though every node is up.
# Right (promise 4; operate.md: "The job's own then keep the IDs, and the others are deleted"): the job resumes from step 30.
# With CONTROL=1 nodes a and b come with empty disks.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 2s "${@:3}"; done; }
start A "a b" --nodes 2; up 2
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop a b
clock_was_fast # so that IDs can come again
cp -a "$S" "$T/backup"
start B "a b" --nodes 2; up 2
play second "a b" 20 || no_setup "the second run: $(cat "$T/second")"
stop a b; rm -rf "$S"; cp -a "$T/backup" "$S"
start C "c e" --nodes 2 --drain-rate 10KB/s; up 2
play third "c e" 30 || no_setup "the third run: $(cat "$T/third")"
[ "$(saved_id third 30)" = "$(saved_id second 20)" ] || no_setup "the IDs differ"
stop c e; [ -z "$CONTROL" ] || rm -rf "$T/a" "$T/b"
start D "a b" --nodes 4; up 2; within 120 op list
start D "c e" --nodes 4; up 4
play fourth "c e" || no_setup "the fourth run: $(cat "$T/fourth")"
op list
[ "$(restored fourth)" = 30 ] || wrong "step 30 was saved, and the job resumed from step $(restored fourth)"
