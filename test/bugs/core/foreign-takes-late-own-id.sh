#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A store is backed up at step 10. In their next allocation, nodes a and b save step 20. The backup is put back, and nodes c and e save step 30 under the same ID.
# A later allocation has a and b. Nodes c and e join it after --restore-wait, and only then is the job launched.
# Wrong: step 20 has taken the ID, so step 30's record is ignored and its copies are deleted. The job resumes from step 10, though every node is up.
# Right (promise 4; operate.md: "The job's own then keep the IDs, and the others are deleted"): the job resumes from step 30.
# With CONTROL=1 nodes a and b come with empty disks.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 2s "${@:3}"; done; }
start A "a b" --nodes 2; up 2
run first "a b" 10 durable || nope "the first run: $(cat "$d/first")"
stop a b; cp -a "$store" "$d/backup"
start B "a b" --nodes 2; up 2
run second "a b" 20 || nope "the second run: $(cat "$d/second")"
stop a b; rm -rf "$store"; cp -a "$d/backup" "$store"
op recover || nope "recover"
start C "c e" --nodes 2 --drain-rate 10KB/s; up 2
run third "c e" 30 || nope "the third run: $(cat "$d/third")"
[ "$(id_of third 30)" = "$(id_of second 20)" ] || nope "the IDs differ"
stop c e; [ -z "$CONTROL" ] || rm -rf "$d/a" "$d/b"
start D "a b" --nodes 4; up 2; within 30 op list
start D "c e" --nodes 4; up 4
run fourth "c e" || nope "the fourth run: $(cat "$d/fourth")"
op list
[ "$(restored fourth)" = 30 ] || { echo "step 30 was saved, and the job resumed from step $(restored fourth)"; exit 1; }
