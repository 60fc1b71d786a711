#!/bin/bash
# A VeloC program writes three names at each step. The agents have the --disk that they ask for, and the store is slow.
# Wrong: the end of the last round is a fifth checkpoint, where the agents ask for room for four. Until the drain ends, each call stands until
#   its deadline and is skipped, and the message says to check or replace the nodes.
# Right (memory.md on the disk that an agent takes; promise 7 on telling why): every call is saved.
# CONTROL=1: --disk is ample.
. "$(dirname "$0")/../../lib/lib.sh" agents
build three-names-rounds.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >"$T/cfg"
disk=25MiB; [ -z "$CONTROL" ] || disk=100MiB
for n in 0 1; do agent "n$n" "r$n" A --nodes 2 --disk $disk --attempt-deadline 10s --drain-rate 10KB/s; done; up 2
export KEDGE_STORE=$S KEDGE_RUN=first OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
timeout -k 3 100 mpirun --oversubscribe --bind-to none -n 1 env KEDGE_SOCKET="$T/n0.sock" "$T/model" "$T/cfg" : \
    -n 1 env KEDGE_SOCKET="$T/n1.sock" "$T/model" "$T/cfg" >"$T/out" 2>&1 </dev/null
cat "$T/out"; op list
grep -q "saved ocean 1" "$T/out" || no_setup "the first call"
grep -q "saved air 6" "$T/out" || grep -q "set it to" "$T/out" # or else the agents ask for more
