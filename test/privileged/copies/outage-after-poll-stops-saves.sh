#!/bin/bash
# Agents have the default --keep and nine states of disk, and the rule keeps a checkpoint a day. Today's is durable, and the store then goes away.
# After each call the job asks whether that is durable, with kedge_wait and a time-out of 0. There are no pins.
# Wrong: the durable one's copies wait for a look, and the drain that was asked about cannot be left. Calls fail for room.
# Right (faults.md, "When the store is down"): saves go on, as in 0.5.0.
# With CONTROL=1 the job does not ask.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB --keep-durable 2,24h:7; done; up 2
words=(); for step in $(seq 20 10 "${LAST:=70}"); do words+=("r$step"); control || words+=(poll); done
launch first "n0 n1" 10 durable awaitgo "${words[@]}"
await said first "durable step 10"
mv "$S" away
touch go; ended || no_setup "$(cat first)"
grep '^rank 0' first
! said first missed || wrong "with the store away, the last save is $(grep '^rank 0 saved' first | tail -n 1 | cut -d' ' -f4,5), and then: $(grep -m1 '^rank 0 missed' first)"
right "all calls are saved while the store is away"
