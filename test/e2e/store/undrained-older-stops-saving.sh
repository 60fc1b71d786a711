#!/bin/bash
# Five ranks run in one rack, and two spares in another hold their copies. Agents have the --disk that they ask for, and the default --keep 2.
# The store is slow, so step 20 becomes durable and step 10 is only saved. Then one of the two spares dies.
# Wrong: nothing is ever saved again, though the store is idle, and the other spare has room for a whole checkpoint. The copies of step 10
#   fill its disk. They stay because the store lacks them, no drain takes a checkpoint older than the newest durable one, and the run does
#   not save through the store while the nodes hold anything.
# Right (promises.md: losing a node "may cost time"; promise 1: if "the other domains have no room, a checkpoint is saved once it is durable"):
#   a later step is saved.
# With CONTROL=1 step 10 is durable too.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 TRY=20 GOMAXPROCS=2
flags=(--disk 9MiB --drain-rate 2MB/s --nodes 7)
for n in a0 a1 a2 a3 a4 b0 b1; do agent $n "${n:0:1}" A "${flags[@]}"; done; up 7
first=(10); [ -z "$CONTROL" ] || first=(10 durable)
later=(); for step in {21..60}; do later+=("t$step" sleep0.5); done
launch out "a0 a1 a2 a3 a4" "${first[@]}" 20 durable "touch$T/ready" "await$T/go" "${later[@]}"
within 120 test -e "$T/ready" || no_setup "the first steps: $(cat "$T/out")"
[ -n "$CONTROL" ] || holds list "j[0]['state'] == 'saved'" || no_setup "step 10 has drained"
stop b1; up 6; sleep 3
touch "$T/go"
over() { said out "saved step \(2[1-9]\|[3-6]\)" || said out "missed t35"; }
within 120 over || no_setup "the job stands still: $(cat "$T/out")"
grep '^rank 0' "$T/out" | cut -c1-220; op list
said out "saved step \(2[1-9]\|[3-6]\)" || { op status; exit 1; }
