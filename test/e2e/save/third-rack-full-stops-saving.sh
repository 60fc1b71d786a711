#!/bin/bash
# Agents have --copies 3, and the --disk that they ask for. Six ranks run in two racks, and the third rack has one spare, which so gets a
# copy of every shard and has room for two checkpoints. Steps 1 and 2 are saved and durable. There is no fault.
# Wrong: nothing is ever saved again. An owner calls its partners full only if all of them are, so each call stands until its deadline.
#   That skip counts as no shortage, and the spare keeps its copies of the two durable checkpoints for ever.
# Right (promise 7: the nodes give up "copies that the job has no use for: those of durable checkpoints"): a later step is saved.
# With CONTROL=1 the calls pass KEDGE_REQUIRED, for which the leader does make room.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 TRY=6 GOMAXPROCS=2
for n in a0 a1 a2 b0 b1 b2 c0; do agent $n "${n:0:1}" A --copies 3 --disk 13MiB --nodes 7 --attempt-deadline 5s; done; up 7
kind=t; [ -z "$CONTROL" ] || kind=r
words=(); for step in {3..9}; do words+=("$kind$step" sleep0.5); done
launch out "a0 a1 a2 b0 b1 b2" t1 sleep1 t2 durable "${words[@]}"
within 120 said out "durable step 2" || no_setup "the first steps: $(cat "$T/out")"
over() { said out "saved step [3-9]" || said out "missed ${kind}9"; }
within 120 over || no_setup "the job stands still: $(cat "$T/out")"
grep '^rank 0' "$T/out" | cut -c1-220; op list
said out "saved step [3-9]" || { op status; exit 1; }
