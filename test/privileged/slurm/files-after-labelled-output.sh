#!/bin/bash
# A site's launcher puts the rank before each line of output, so the ID that `kedge files` printed was refused by --after, and the manual's loop never saved.
# Right: the loop saves each round under `srun --label` and `mpirun --tag-output`, and an old ID is still refused.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
export KEDGE_STORE=$S KEDGE_SOCKET=$T/own/agent.sock OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
"$K" agent --dir "$T/own/disk" --domain r0 --nodes 1 --listen 127.0.0.1:0 2>agent.log &
await "$K" status
for launch in "srun --label -n 2" "mpirun --oversubscribe --tag-output -n 2"; do
  files() { timeout 110 $launch "$K" files "$@" "$T/restart/%d"; }
  at=$(files restore --delete) || no_setup "no restore under $launch"
  for round in 1 2; do
    mkdir -p restart/{0,1}; echo "$round $launch" | tee restart/0/state >restart/1/state
    old=$at
    at=$(files save --after "$at") || wrong "under $launch, the save after \"$old\" failed"
  done
  files save --after "$old" && wrong "under $launch, a save after an old ID was taken"
done
right "each round was saved"
