#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store is backed up while the job runs, log first, so the copy's log is older than its data, which ends at step 10. The run saves steps 20 to 50
# ahead of a slow store. The backup is put back, and the job goes on from it on other nodes, where step 15 becomes durable. Then the old nodes join.
# Wrong: steps 20 to 50 follow what `kedge recover` found, so they are not foreign. Step 15's gap passes them over, nothing pins them, and the next saves delete them.
# Right (operate.md, "After a backup is put back": "shows them as passed over, and the newest is pinned"): step 50 is kept.
# With CONTROL=1 the log is copied last.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n; do agent "$n" "r$n" B --nodes 3 --restore-wait 2s; done; }
for n in a b; do agent $n r$n A --nodes 2 --drain-rate 500KB/s; done; up 2
launch first "a b" 1 durable "await$d/on" 5 durable 10 durable "await$d/go" 20 30 40 50
within 30 said first "durable step 1 " && within 30 settled "$store/log" "$d/log" || nope "no copy of the log"
touch "$d/on"
within 30 said first "durable step 10" && within 30 settled "$store" "$d/backup" || nope "no backup"
[ -n "$CONTROL" ] || { rm -r "$d/backup/log"; mv "$d/log" "$d/backup/log"; }
touch "$d/go"; ended || nope "the first run: $(cat "$d/first")"
stop a b; rm -rf "$store"; cp -a "$d/backup" "$store"
op recover || nope "recover"
start c e f; up 3
run second "c e" 15 durable || nope "the second run: $(cat "$d/second")"
start a b; up 5
within 10 holds list "[c for c in j if c['step'] == 50 and c['pinned']]"; op list
run third "c e" 16 17 durable || nope "the third run: $(cat "$d/third")"
sleep 2; op list
holds list "[c for c in j if c['step'] == 50 and c['pinned']]" || { echo "step 50 was not pinned"; exit 1; }
