#!/bin/bash
# The store is backed up at step 10, and four nodes in four racks go on to step 50. The backup is put back, and the job saves steps 15 to 17 on other
# nodes. Then the four old nodes join. With HOW=rollback there is no backup: step 50 is only on the nodes, and `kedge rollback --pin-newer` goes back to step 10.
# Wrong: the first node to join has step 50's record and only a part of its data. It is not whole, so it is not pinned, and is collected at once. Every node deletes it.
# Right (operate.md, "After a backup is put back": "shows them as passed over, and the newest is pinned"): step 50 is kept.
# With CONTROL=1 the old nodes join before the job saves.
. "$(dirname "$0")/../../lib/lib.sh" agents
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 4 "${@:3}"; done; }
kept() { holds list "[c for c in j if c['step'] == 50 and c['pinned']]"; }
start Z "a b c e"; up 4
play first "a b c e" 10 durable || no_setup "the first run: $(cat "$T/first")"
if [ "$HOW" = rollback ]; then
    stop a b c e; start A "a b c e" --drain-rate 10KB/s; up 4
else
    within 120 settled "$S" "$T/backup" || no_setup "no backup"
    words=(20 durable 30 durable)
fi
play second "a b c e" "${words[@]}" 40 50 || no_setup "the second run: $(cat "$T/second")"
stop a b c e
if [ "$HOW" = rollback ]; then
    op rollback --step 10 --pin-newer || no_setup "rollback"
else
    rm -rf "$S"; cp -a "$T/backup" "$S"; op recover || no_setup "recover"
fi
start B "f g h i"; up 4
[ -z "$CONTROL" ] || { start B "a b c e"; up 8; within 60 kept; }
play third "f g h i" 15 16 durable 17 durable || no_setup "the third run: $(cat "$T/third")"
[ -n "$CONTROL" ] || { start B a; up 5; start B "b c e"; up 8; }
within 60 kept; op list
kept || wrong "step 50 was not pinned, and the old nodes have $(find "$T"/[abce] -name '*.bundle' | wc -l) bundles left"
