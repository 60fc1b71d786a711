#!/bin/bash
# Agents have the default --keep, and the 8 states of disk that memory.md asks for, with one to spare. A pin is durable, and the store then goes away.
# Wrong: the pin's copies wait for a read-back that cannot come, and take the room of the next checkpoint. No more is saved until the store is back.
# Right (faults.md, "When the store is down"): saves go on, as in 0.5.0.
# With CONTROL=1 step 10 is no pin.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=20 KEDGE_REQUIRED_TIMEOUT=20
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB; done; up 2
first=p10; ! control || first=10
launch first "n0 n1" $first durable awaitgo r20 r30 r40 r50 r60 r70
await said first "durable step 10"
mv "$S" away
touch go; ended || no_setup "$(cat first)"
grep '^rank 0' first
said first "saved step 70" || wrong "with the store away, the last save is $(grep '^rank 0 saved' first | tail -n 1 | cut -d' ' -f4,5), and then: $(grep -m1 '^rank 0 missed' first)"
right "all six calls are saved while the store is away"
