#!/bin/bash
# Agents have the default --keep, and the 8 states of disk that memory.md asks for, with one to spare. There are no pins.
# Two checkpoints are durable, and the store then hangs, as a parallel file system does. The calls are ordinary ones, 3 s apart.
# Wrong: the two durable checkpoints stay on the nodes for a look that cannot end. Each goes only 10 s after a call has been skipped for its room.
# Right (faults.md, "When the store is down"): every call is saved, as in 0.5.0.
# With CONTROL=1 the store answers.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs agents
export KB=8192 TRY=60
slow_store 1 200; server=$!
first_at_exit "kill -CONT $server"
for n in 0 1; do agent n$n r$n A --nodes 2 --disk 72MiB; done; up 2
words=(); for step in $(seq 11 20); do words+=(sleep3 "t$step"); done
launch first "n0 n1" 5 durable 10 durable awaitgo "${words[@]}"
await said first "durable step 10"
control || kill -STOP $server
touch go; ended || no_setup "$(cat first)"
grep '^rank 0' first
! said first "missed.*room" || wrong "$(grep -c '^rank 0 missed' first) of 10 calls were skipped: $(grep -m1 '^rank 0 missed' first)"
right "no call lacked room"
