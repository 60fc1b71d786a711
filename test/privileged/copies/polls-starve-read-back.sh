#!/bin/bash
# The store lags: a drain takes many calls. The job's first call is a pin. After each later call it asks whether that is durable, with a time-out of 0.
# Wrong: each drain counts as awaited, and leaves no slot for the pin's read-back. The pin keeps its room, and calls are skipped.
# Right (promise 7): every call is saved, as in 0.5.0.
# With CONTROL=1 the job does not ask.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs agents
export KB=8192 TRY=60
slow_store 1 2
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB; done; up 2
words=(p1 durable)
for step in $(seq 2 25); do words+=(sleep1 "t$step"); control || words+=(poll); done
play first "n0 n1" "${words[@]}" || no_setup "$(cat first)"
! said first "missed.*room" || wrong "$(grep -c '^rank 0 missed' first) of 25 calls were skipped: $(grep -m1 '^rank 0 missed' first)"
right "no call lacked room"
