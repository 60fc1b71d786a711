#!/bin/bash
# Racks of six and two diskless nodes, each with a rank and the --memory that agents ask for. The small rack has room for two checkpoints.
# The job passes KEDGE_REQUIRED, as SCR and VeloC programs do. Steps 1 and 2 are saved and durable. There is no fault.
# Wrong: nothing is ever saved again. A required call waits for room instead of being skipped, and the leader looks only at disks for
#   the cause of such a wait. So the nodes keep their copies of the two durable checkpoints, and each call runs into its deadline.
# Right (promise 7: the nodes give up "copies that the job has no use for: those of durable checkpoints"): a later step is saved.
# With CONTROL=1 the calls lack KEDGE_REQUIRED, and get through after a skip.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 TRY=6 KEDGE_REQUIRED_TIMEOUT=6 GOMAXPROCS=2
for n in a0 a1 a2 a3 a4 a5 b0 b1; do agent $n "${n:0:1}" A --diskless --memory 9MiB --nodes 8 --attempt-deadline 5s; done; up 8
kind=r; [ -z "$CONTROL" ] || kind=t
words=(); for step in {3..9}; do words+=("$kind$step" sleep0.5); done
launch out "a0 a1 a2 a3 a4 a5 b0 b1" 1 durable 2 durable "${words[@]}"
within 120 said out "durable step 2" || no_setup "the first steps: $(cat "$T/out")"
over() { said out "saved step [3-9]" || said out "missed ${kind}9"; }
within 120 over || no_setup "the job stands still: $(cat "$T/out")"
grep '^rank 0' "$T/out" | cut -c1-220; op list
said out "saved step [3-9]" || { op status; exit 1; }
