#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store is renamed under a running job while the leader is about to write a log entry, as an unmount would also take it away.
# strace makes each look-up of log/ take a second, as on a slow store, so that the rename comes between two of the leader's calls.
# Wrong: the leader makes the store's directory again, with that log entry in it. The agents take that for the store from then on, and
# report checkpoints durable which the real store never gets.
# Right (promises.md: they treat a moved store as down; promise 2): nothing more is called durable. With CONTROL=1 the rename comes while no log entry is written.
# It tries up to 15 times, or for 150 s, to meet the gap.
# Needs: strace
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=4 WAIT=20
agent n0 r0 A; up 1; agent n1 r1 A; up 2
run first "n0 n1" 1 durable || nope "the run: $(cat "$d/first")"
launch second "n0 n1" "await$d/go" 2 durable
within 60 said second "restored step 1" || nope "the run: $(cat "$d/second")"
id=$(id_of first 1)
for ((try = 1; ; try++)); do
    op unpin "$id" >/dev/null || nope "unpin"
    if [ -z "$CONTROL" ]; then
        strace -f -qq -o "$d/trace" -p "${pid[n0]}" -P "$store/log" -e trace=newfstatat -e inject=newfstatat:delay_exit=1s & tracer=$!
        within 30 grep -qs newfstatat "$d/trace" || nope "strace"
        op pin "$id" --timeout 10s >/dev/null 2>&1 &
        sleep "$((RANDOM % 3)).$((RANDOM % 10))"
    fi
    mv -T "$store" "$store.away"
    [ -n "$CONTROL" ] || { sleep 2; kill "$tracer"; wait "$tracer"; }
    sleep 1
    [ ! -d "$store/log" ] && [ -z "$CONTROL" ] && [ $try -lt 15 ] && [ $SECONDS -lt 150 ] || break
    rm -rf "$store" "$d/trace"; mv -T "$store.away" "$store"
    within 60 holds status "not j['store_error']" || nope "the store did not come back"
done
touch "$d/go"; ended; cat "$d/second"
said second "durable step 2" || exit 0
echo "after $try tries, step 2 was reported durable. The real store has:"; "$k" list --store-only --store "$store.away"
echo "and the old path has:"; ls "$store" "$store/checkpoints"
exit 1
