#!/bin/bash
# Racks of six and two nodes, each with a rank and the --disk that agents ask for. The small rack has room for two checkpoints.
# Steps 1 and 2 are durable, and the job pins step 3. There is no fault.
# Wrong: the pin is skipped for lack of room, and only then do the nodes give up their copies of step 1. No event tells of that.
#   Each new run forgets the shortage, and so loses a checkpoint again.
# Right (promise 7: "Before it skips, the nodes give up copies that the job has no use for: those of durable checkpoints"): step 3 is saved.
# With CONTROL=1 the racks have four nodes each.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 GOMAXPROCS=2
names="a0 a1 a2 a3 a4 a5 b0 b1"; [ -z "$CONTROL" ] || names="a0 a1 a2 a3 b0 b1 b2 b3"
for n in $names; do agent "$n" "${n:0:1}" A --disk 9MiB --nodes 8; done; up 8
play out "$names" 1 durable 2 durable sleep3 q3 durable
said out "durable step 2" || no_setup "the first steps: $(cat "$T/out")"
grep '^rank 0' "$T/out" | cut -c1-220
said out "durable step 3" || exit 1
