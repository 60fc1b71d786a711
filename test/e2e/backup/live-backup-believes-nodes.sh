#!/bin/bash
# The store is backed up while the job runs, and the copy takes the log first, so its log is older than its data, which ends at step 9000. Later in
# that allocation the job is reset by mistake, and starts again from 0. The operator stops the agents, puts the backup in place, and runs `kedge recover`.
# Wrong: recover lists step 9000, but the next run resumes from the restarted campaign's step 20, which the nodes still have.
# Right (operate.md, "After a backup is put back": "The job goes on from the backup. Newer checkpoints on the nodes are passed over"): it resumes from 9000.
# With CONTROL=1 the log is copied last.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2; done; up 2; }
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start A
launch first "a b" 7000 durable "await$T/go" 8000 durable 9000 durable
within 120 said first "durable step 7000" && within 120 settled "$S/log" "$T/log" || no_setup "the first run: $(cat "$T/first")"
touch "$T/go"; ended || no_setup "the first run: $(cat "$T/first")"
within 120 settled "$S" "$T/backup" || no_setup "no backup"
[ -n "$CONTROL" ] || { rm -r "$T/backup/log"; mv "$T/log" "$T/backup/log"; }
op reset --yes && play second "a b" 10 durable 20 durable || no_setup "the second run: $(cat "$T/second")"
stop a b
rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start B
choose 9000
play third "a b"; grep '^rank 0' "$T/third"; op list
[ "$(restored third)" = 9000 ] || wrong "the job resumed from step $(restored third), and not from the backup's 9000"
