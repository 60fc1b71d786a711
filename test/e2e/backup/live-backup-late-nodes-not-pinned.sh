#!/bin/bash
# The store is backed up while the job runs, log first, so the copy's log is older than its data, which ends at step 10. The run saves steps 20 to 50
# ahead of a slow store. The backup is put back, and the job goes on from it on other nodes, where step 15 becomes durable. Then the old nodes join.
# Wrong: steps 20 to 50 follow what `kedge recover` found, so they are not foreign. Step 15's gap passes them over, nothing pins them, and the next saves delete them.
# Right (operate.md, "After a backup is put back": "shows them as passed over, and the newest is pinned"): step 50 is kept.
# With CONTROL=1 the log is copied last.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n; do agent "$n" "r$n" B --nodes 3 --restore-wait 2s; done; }
for n in a b; do agent $n r$n A --nodes 2 --drain-rate 500KB/s; done; up 2
launch first "a b" 1 durable "await$T/on" 5 durable 10 durable "await$T/go" 20 30 40 50
within 120 said first "durable step 1 " && within 120 settled "$S/log" "$T/log" || no_setup "no copy of the log"
touch "$T/on"
within 120 said first "durable step 10" && within 120 settled "$S" "$T/backup" || no_setup "no backup"
[ -n "$CONTROL" ] || { rm -r "$T/backup/log"; mv "$T/log" "$T/backup/log"; }
touch "$T/go"; ended || no_setup "the first run: $(cat "$T/first")"
stop a b; rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start c e f; up 3
play second "c e" 15 durable || no_setup "the second run: $(cat "$T/second")"
start a b; up 5
within 60 holds list "[c for c in j if c['step'] == 50 and c['pinned']]"; op list
play third "c e" 16 17 durable || no_setup "the third run: $(cat "$T/third")"
sleep 2; op list
holds list "[c for c in j if c['step'] == 50 and c['pinned']]" || wrong "step 50 was not pinned"
