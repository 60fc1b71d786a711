#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store is backed up at step 10, and four nodes in four racks go on to step 50. The backup is put back, and the job saves steps 15 to 17 on other
# nodes. Then the four old nodes join. With HOW=rollback there is no backup: step 50 is only on the nodes, and `kedge rollback --pin-newer` goes back to step 10.
# Wrong: the first node to join has step 50's record and only a part of its data. It is not whole, so it is not pinned, and is collected at once. Every node deletes it.
# Right (operate.md, "After a backup is put back": "shows them as passed over, and the newest is pinned"): step 50 is kept.
# With CONTROL=1 the old nodes join before the job saves.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 4 "${@:3}"; done; }
kept() { holds list "[c for c in j if c['step'] == 50 and c['pinned']]"; }
start Z "a b c e"; up 4
run first "a b c e" 10 durable || nope "the first run: $(cat "$d/first")"
if [ "$HOW" = rollback ]; then
    stop a b c e; start A "a b c e" --drain-rate 10KB/s; up 4
else
    within 30 settled "$store" "$d/backup" || nope "no backup"
    words=(20 durable 30 durable)
fi
run second "a b c e" "${words[@]}" 40 50 || nope "the second run: $(cat "$d/second")"
stop a b c e
if [ "$HOW" = rollback ]; then
    op rollback --step 10 --pin-newer || nope "rollback"
else
    rm -rf "$store"; cp -a "$d/backup" "$store"; op recover || nope "recover"
fi
start B "f g h i"; up 4
[ -z "$CONTROL" ] || { start B "a b c e"; up 8; within 10 kept; }
run third "f g h i" 15 16 durable 17 durable || nope "the third run: $(cat "$d/third")"
[ -n "$CONTROL" ] || { start B a; up 5; start B "b c e"; up 8; }
within 10 kept; op list
kept || { echo "step 50 was not pinned, and the old nodes have $(find "$d"/[abce] -name '*.bundle' | wc -l) bundles left"; exit 1; }
