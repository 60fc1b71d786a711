#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store is backed up while the job runs, and the copy takes the log first, so its log is older than its data, which ends at step 9000. Later in
# that allocation the job is reset by mistake, and starts again from 0. The operator stops the agents, puts the backup in place, and runs `kedge recover`.
# Wrong: recover lists step 9000, but the next run resumes from the restarted campaign's step 20, which the nodes still have.
# Right (format.md, "Copies and backups": "The job goes on from the backup. Newer checkpoints on the nodes are passed over"): it resumes from 9000.
# With CONTROL=1 the log is copied last.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2; done; up 2; }
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start A
launch first "a b" 7000 durable "await$d/go" 8000 durable 9000 durable
within 30 said first "durable step 7000" && within 30 settled "$store/log" "$d/log" || nope "the first run: $(cat "$d/first")"
touch "$d/go"; ended || nope "the first run: $(cat "$d/first")"
within 30 settled "$store" "$d/backup" || nope "no backup"
[ -n "$CONTROL" ] || { rm -r "$d/backup/log"; mv "$d/log" "$d/backup/log"; }
op reset --yes && run second "a b" 10 durable 20 durable || nope "the second run: $(cat "$d/second")"
stop a b
rm -rf "$store"; cp -a "$d/backup" "$store"
op recover || nope "recover"
start B
run third "a b"; grep '^rank 0' "$d/third"; op list
[ "$(restored third)" = 9000 ] || { echo "the job resumed from step $(restored third), and not from the backup's 9000"; exit 1; }
