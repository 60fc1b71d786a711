#!/bin/bash
# A model with 4,000 small arrays (32 kB of state in all) pins 200 checkpoints, all of which become durable. Then a new allocation starts.
# Wrong: every voter holds every pin's whole commit record in memory for ever, and the leader holds them twice, and again for each Raft
# snapshot. So the agents' memory grows with each pin, past the bound, on nodes with next to no state.
# Right (promise 7): besides its buffers, "an agent needs at most 384 MiB plus a quarter of its node's state".
# With CONTROL=1 the same checkpoints are not pinned.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
build arrays.c rank
export ARRAYS=4000; pin=1; [ -z "$CONTROL" ] || pin=0
start() { for i in 0 1 2; do agent n$i r$i $1 --nodes 3; done; up 3; }
most() { for n in n0 n1 n2; do awk '/^RssAnon/ {print int($2 / 1024)}' /proc/${pid[$n]}/status; done | sort -n | tail -1; }
start A; play first n0 200 $pin || no_setup "the first run: $(cat $T/first)"
op drain --wait >/dev/null || no_setup "the drain"; before=$(most)
stop n0 n1 n2; start B; play second n0 1 0 || no_setup "the second run: $(cat $T/second)"
sleep 5; after=$(most)
echo "with $((200 * pin)) durable pins of 32 kB each, the largest agent had $before MiB resident, and $after MiB in the next allocation; the bound is 384 MiB"
[ $before -le 385 ] && [ $after -le 385 ] || exit 1
