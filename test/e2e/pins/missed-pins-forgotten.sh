#!/bin/bash
# A job pins every checkpoint, and the store is too slow for that, so the nodes' disks fill and some 90 pins are skipped. Each call says so.
# Kedge keeps only the first 64 as missed. The user does as told: rolls back, and takes again every step that Kedge lists.
# Wrong: status then lists no missed pin, so `kedge run` would exit with 0, though the later steps were never pinned and nobody gave them up.
# Right (promise 13: "Kedge remembers that across allocations until the step is pinned after all, or you give it up"): a missed pin still stands.
# With CONTROL=1 the job has 50 steps, so fewer than 64 pins are skipped.
. "$(dirname "$0")/../../lib/lib.sh" agents
export WAIT=30
export KB=64; last=100; [ -z "$CONTROL" ] || last=50
missed() { ask status "' '.join(str(m['step']) for m in j.get('missed_pins') or [])"; }
agent a r0 A --nodes 2 --disk 1MiB --drain-rate 20KB/s; agent b r1 A --nodes 2 --disk 1MiB --drain-rate 20KB/s; up 2
play first "a b" p1 durable $(seq -f 'w%g' 2 $last) || no_setup "the first run: $(tail -1 $T/first)"
sleep 1; listed=$(missed); skipped=$(sed -n 's/^rank 0 missed w\([0-9]*\): 2 .*/\1/p' $T/first | wc -l)
[ $skipped -ge $((last * 3 / 4)) ] && [ -n "$listed" ] || no_setup "only $skipped pins were skipped"
echo "$skipped pins were skipped, and Kedge lists $(wc -w <<<$listed), up to step ${listed##* }"
stop a b; agent a r0 B --nodes 2; agent b r1 B --nodes 2; up 2
op drain --wait >/dev/null; op rollback --step 1 >/dev/null || no_setup "the rollback"
play second "a b" $(printf 'p%s ' $listed) durable || no_setup "the second run: $(tail -1 $T/second)"
op drain --wait >/dev/null || no_setup "the drain"
lacking=$(ask list "len(set(range(1, $last + 1)) - {c['step'] for c in j if c['pinned']})"); standing=$(missed | wc -w)
[ -n "$lacking" ] || no_setup "kedge list"
echo "after the listed steps were taken again, $lacking skipped pins were still lacking, and Kedge had $standing standing"
[ "$lacking" = 0 ] || [ $standing -gt 0 ] || exit 1
