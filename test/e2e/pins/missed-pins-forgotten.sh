#!/bin/bash
# A job pins every checkpoint, but its second rank gives other steps, so 99 pins are skipped. The job is told of each.
# Kedge keeps only the first 64 as missed. The user does as told: rolls back, and takes again every step that Kedge lists.
# Wrong: status then lists no missed pin, so `kedge run` would exit with 0, though the later steps were never pinned and nobody gave them up.
# Right (promise 13: "Kedge remembers that across allocations until the step is pinned after all, or you give it up"): a missed pin still stands.
# With CONTROL=1 the job has 50 steps, so fewer than 64 pins are skipped.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64; last=100; [ -z "$CONTROL" ] || last=50
missed() { ask status "' '.join(str(m['step']) for m in j.get('missed_pins') or [])"; }
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
as_rank 1 2 first ./rank p1 durable $(seq -f 'r%g' 1002 $((1000 + last))) >"$T/other" 2>&1 & job=($!)
as_rank 0 2 first ./rank p1 durable $(seq -f 'w%g' 2 $last) >"$T/first" 2>&1 && ended || no_setup "the first run: $(tail -1 $T/first)"
sleep 1; listed=$(missed); skipped=$(sed -n 's/^rank 0 missed w\([0-9]*\): 2 .*/\1/p' $T/first | wc -l)
[ $skipped -ge $((last * 3 / 4)) ] && [ -n "$listed" ] || no_setup "only $skipped pins were skipped"
echo "$skipped pins were skipped, and Kedge lists $(wc -w <<<$listed), up to step ${listed##* }"
stop n0 n1; agent a r0 B --nodes 2; agent b r1 B --nodes 2; up 2
op drain --wait >/dev/null; op rollback --step 1 >/dev/null || no_setup "the rollback"
play second "a b" $(printf 'p%s ' $listed) durable || no_setup "the second run: $(tail -1 $T/second)"
op drain --wait >"$T/said" 2>&1 || grep -q "lacks the pins" "$T/said" || no_setup "the drain: $(cat "$T/said")"
lacking=$(ask list "len(set(range(1, $last + 1)) - {c['step'] for c in j if c['pinned']})"); standing=$(missed | wc -w)
[ -n "$lacking" ] || no_setup "kedge list"
echo "after the listed steps were taken again, $lacking skipped pins were still lacking, and Kedge had $standing standing"
[ "$lacking" = 0 ] || [ $standing -gt 0 ] || exit 1
