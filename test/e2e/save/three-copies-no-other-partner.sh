#!/bin/bash
# Three racks of three nodes, and --copies 3. Eight nodes have ranks. The ninth is an idle spare whose disk has no room.
# While the job runs, one more spare joins another rack, so the leader gives out partners again and forgets the former ones.
# Wrong: from then on every checkpoint is skipped, though the spare's two neighbours have room. A node's two hedges are both in
#   its first partner's rack, so nothing can stand in for the second.
# Right (internals.md: "If the partner is slow, the agent starts the copy to another as well"): a checkpoint is saved.
# With CONTROL=1 the agents have --copies 2, and the same spares.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
flags=(--copies 3 --attempt-deadline 5s); [ -z "$CONTROL" ] || flags[1]=2
ranks="n00 n01 n02 n11 n12 n20 n21 n22"
agent n10 r1 A "${flags[@]}" --disk 512KiB; up 1
for n in $ranks; do agent "$n" "r${n:1:1}" A "${flags[@]}"; done; up 9
launch first "$ranks" t10 "touch$T/ten" "await$T/go" t20 t30 t40
within 120 test -e "$T/ten" || no_setup "the run: $(cat "$T/first")"
agent n23 r2 A "${flags[@]}"; up 10
touch "$T/go"; ended || no_setup "the run: $(cat "$T/first")"
grep '^rank 0' "$T/first"
said first "saved step [234]0" && exit 0
op status
wrong "nothing is saved, because one spare has no room"
