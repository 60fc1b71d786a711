#!/bin/bash
# The store lags: a drain takes about eight calls. Agents have the default --keep, and the 8 states of disk that memory.md asks for, with one to spare.
# The job's first call is a pin. There is no fault.
# Wrong: once the pin is durable, its copies stay for a read-back while the next drain begins. No new checkpoint fits, so calls are skipped until the read ends.
# Right (promise 7): every call is saved, as in 0.5.0.
# With CONTROL=1 the first call is no pin.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs agents
export KB=8192 TRY=60
slow_store 1 2
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB; done; up 2
words=(p1); ! control || words=(1)
for step in $(seq 2 25); do words+=(sleep1 "t$step"); done
play first "n0 n1" "${words[@]}" || no_setup "$(cat first)"
grep '^rank 0' first; op events
! said first "missed.*room" || wrong "$(grep -c '^rank 0 missed' first) of 25 calls were skipped: $(grep -m1 '^rank 0 missed' first)"
right "no call lacked room"
