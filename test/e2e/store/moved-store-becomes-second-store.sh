#!/bin/bash
# The store is renamed under a running job while the leader is about to write a log entry, as an unmount would also take it away.
# strace makes each look-up of log/ take a second, as on a slow store, so that the rename comes between two of the leader's calls.
# Wrong: the leader makes the store's directory again, with that log entry in it. The agents take that for the store from then on, and
# report checkpoints durable which the real store never gets.
# Right (faults.md: they treat a moved store as down; promise 2): nothing more is called durable. With CONTROL=1 the rename comes while no log entry is written.
# It tries up to 15 times, or for 150 s, to meet the gap.
# Needs: strace
# Takes about 160 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4 WAIT=20
agent n0 r0 A; up 1; agent n1 r1 A; up 2
play first "n0 n1" 1 durable || no_setup "the run: $(cat "$T/first")"
launch second "n0 n1" "await$T/go" 2 durable
within 120 said second "restored step 1" || no_setup "the run: $(cat "$T/second")"
id=$(saved_id first 1)
for ((try = 1; ; try++)); do
    op unpin "$id" >/dev/null || no_setup "unpin"
    if [ -z "$CONTROL" ]; then
        strace -f -qq -o "$T/trace" -p "${pid[n0]}" -p "${pid[n1]}" -P "$S/log" -e trace=newfstatat -e inject=newfstatat:delay_exit=1s & tracer=$!
        within 120 grep -qs newfstatat "$T/trace" || no_setup "strace"
        op pin "$id" --timeout 10s >/dev/null 2>&1 &
        sleep "$((RANDOM % 3)).$((RANDOM % 10))"
    fi
    mv -T "$S" "$S.away"
    [ -n "$CONTROL" ] || { sleep 2; kill "$tracer"; wait "$tracer"; }
    sleep 1
    [ ! -d "$S/log" ] && [ -z "$CONTROL" ] && [ $try -lt 15 ] && [ $SECONDS -lt 150 ] || break
    rm -rf "$S" "$T/trace"; mv -T "$S.away" "$S"
    within 120 holds status "not j['store_error']" || no_setup "the store did not come back"
done
touch "$T/go"; ended; cat "$T/second"
said second "durable step 2" || exit 0
echo "after $try tries, step 2 was reported durable. The real store has:"; "$K" list --store-only --store "$S.away"
echo "and the old path has:"; ls "$S" "$S/checkpoints"
exit 1
