#!/bin/bash
# Agents have the default --keep, and just the 8 states of disk that memory.md asks for. Both kept checkpoints are durable, and the store goes away.
# Right (faults.md, "When the store is down"): the copies that wait for a look leave room for every call.
# With CONTROL=1 the store stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=60 KEDGE_REQUIRED_TIMEOUT=60
for n in 0 1 2 3; do agent n$n r$((n % 2)) A --nodes 4 --disk 65MiB; done; up 4
launch first "n0 n1 n2 n3" 5 durable 10 durable awaitgo r{11..40}
await said first "durable step 10"
control || mv "$S" away
touch go; ended || no_setup "$(cat first)"
! said first missed || wrong "$(grep -c '^rank 0 missed' first) of 30 calls failed: $(grep -m1 '^rank 0 missed' first)"
right "all calls are saved while the store is away"
