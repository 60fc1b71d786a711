#!/bin/bash
# `kedge events --follow` keeps the job's record. Between two allocations the cluster gets a new key, here because a purge has taken
# credentials.pem. `kedge rekey` and `kedge recover --from` do the same.
# Wrong: the follower keeps the old key for ever. It stays alive, and prints no further event and no gap, while a new command gets them.
# Right: it goes on with the new key, or ends with an error.
# With CONTROL=1 the key stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
"$K" events --store "$S" --follow >record 2>remarks & follower=$!
play first "n0 n1" 10 durable || no_setup "$(cat first)"
await grep -q '"step":10' record
stop n0 n1; control || rm "$S/credentials.pem"
agent n0 r0 two; agent n1 r1 two; up 2
play second "n0 n1" 20 durable && op events | grep -q '"step":20' || no_setup "$(cat second)"
followed() { grep -q '"step":20' record || ! kill -0 $follower 2>/dev/null; }
within 40 followed && right "the follower has gone on, or has ended"
wrong "the follower still runs, and has printed nothing of the second allocation: $(tail -n 1 remarks)"
