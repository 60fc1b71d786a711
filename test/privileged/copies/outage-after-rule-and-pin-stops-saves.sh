#!/bin/bash
# Agents have the default --keep and nine states of disk, and the rule keeps a checkpoint a day. Today's is durable, and so is the next, which is a pin.
# The store then goes away.
# Wrong: both wait for their proofs, and the drain's room pays for only one. Calls fail for room, although the store has both.
# Right (faults.md, "When the store is down"): saves go on, as in 0.5.0.
# With CONTROL=1 the second is no pin.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=10 KEDGE_REQUIRED_TIMEOUT=10
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB --keep-durable 2,24h:7; done; up 2
second=p20; ! control || second=20
launch first "n0 n1" 10 durable $second durable awaitgo r30 r40 r50 r60 r70
await said first "durable step 20"
mv "$S" away
touch go; ended || no_setup "$(cat first)"
! said first missed || wrong "with the store away, the last save is $(grep '^rank 0 saved' first | tail -n 1 | cut -d' ' -f4,5), and then: $(grep -m1 '^rank 0 missed' first)"
right "all calls are saved while the store is away"
