#!/bin/bash
# Step 10 is saved, and the store is slow. One of its holders dies for good. An idle spare's agent keeps dying and being restarted,
# about once a second. Much later, the node that has the other copy of that shard dies too.
# Wrong: no repair ever starts while the spare flaps, so the second death loses the checkpoint.
# Right (internals.md: "repair brings the kept checkpoints back to two domains"): step 10 is restored.
# With CONTROL=1 the spare dies once, and stays dead.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
flags=(--heartbeat 1s --drain-rate 10KB/s --restore-wait 3s)
for i in 0 1 2 3 4 5; do agent "n$i" "r$((i % 3))" A "${flags[@]}"; done; up 6
play first "n0 n1" 10 || no_setup "the first run: $(cat "$T/first")"
flap() {
    agent spare r0 A "${flags[@]}"
    within 120 holds status "[n for n in j['nodes'] if n['up'] and n['hello']['name'] == 'spare']" || no_setup "the spare did not join"
    stop spare "$@"
}
own() { [ "$(find "$T"/n? -name '*.bundle' | wc -l)" = 4 ]; }
within 120 own || no_setup "the copies were not written"
# A holder that does not lead, and the other holder of one of its bundles.
leader=$(ask status "j['leader']")
file=$(find "$T"/n? -name '*.bundle' -not -path "$T/$leader/*" | head -1); bundle=$(basename "$file"); bundle=${bundle%-*}
victim=${file#"$T"/}; victim=${victim%%/*}
other=$(find "$T"/n? -name "$bundle-*.bundle" -not -path "$T/$victim/*"); other=${other#"$T"/}; other=${other%%/*}
repaired() { [ "$(find "$T"/n? -name "$bundle-*.bundle" | wc -l)" -ge 3 ]; }
flap "$victim"
end=$((SECONDS + 30))
until repaired || [ "$SECONDS" -ge "$end" ]; do sleep 0.5; [ -n "$CONTROL" ] || flap; done
! repaired || within 120 holds list "not j[0]['bundles_short']"
stop "$other"; up 4; op list
read -ra rest <<<"${!pid[*]}"
play second "${rest[0]} ${rest[1]}"
grep '^rank 0' "$T/second"
[ "$(restored second)" = 10 ] || exit 1
