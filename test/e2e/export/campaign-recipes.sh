#!/bin/bash
# Follows docs/recipes.md, whose commands are taken from the installed page. The model is examples/c/heat.c, and mpirun stands in for sbatch.
# Right: every command succeeds, and the branch, the job that was put back and the upgraded job each end as an unbroken run does.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_AGENT_DIR=$T/disk KEDGE_AGENT_SOCKET=$T/agent.sock

# block HEADING LANGUAGE: prints the first block of code in that language under the heading.
block() {
  awk -v heading="$1" -v fence='```'"$2" '/^#/ && !inside { found = substr($0, index($0, " ") + 1) == heading }
    inside && /^```/ { exit } inside; found && $0 == fence { inside = 1 }' "$P/share/kedge/docs/recipes.md"
}
# follow HEADING: runs that recipe's commands in this shell, since they change its directory.
follow() {
  local commands command
  mapfile -t commands < <(block "$1" sh)
  ((${#commands[@]})) || no_setup "the page has no commands under '$1'"
  : >"$T/log"
  for command in "${commands[@]}"; do eval "$command" >>"$T/log" 2>&1 || wrong "$command: $(cat "$T/log")"; done
}
# sbatch [--wait] SCRIPT COMMAND...: a model runs to step $last.
sbatch() {
  [ "$1" != --wait ] || shift
  [ "$2" = kedge ] || set -- "$@" "$last" 1000
  kedge run -- mpirun -n 2 "${@:2}"
}
# resumed STEP: the last launch began at that step, and ended as an unbroken run to $last does.
resumed() {
  local want
  want=$(mpirun -n 2 "$T/plain" "$last" 1000 | grep digest) || no_setup "no unbroken run"
  grep -qx "starting at step $1" "$T/log" && grep -qx "$want" "$T/log" || wrong "no resume from step $1 to '$want': $(cat "$T/log")"
}

mkdir run42; touch run42/job.sbatch; new_store run42/checkpoints
build "$ROOT/examples/c/heat_plain.c" plain
# This model takes a checkpoint only every 1,000 steps, and waits for room, so that none is skipped.
sed 's/step % 100 == 0/step % 1000 == 0/; s/step, 0)/step, KEDGE_REQUIRED)/' "$ROOT/examples/c/heat.c" >v1.c
build "$T/v1.c" run42/model
# Version 2 has a new region, which counts its launches.
{ echo 'static long ice[1];'; block "Upgrade the model" c; echo 'if (rank == 0) printf("launch %ld of version 2\n", ++ice[0]);'; } >restore.inc
sed 's/.*kedge_restore.*/#include "restore.inc"/' v1.c >v2.c
build "$T/v2.c" run42/model-v2
cd run42 || no_setup "no directory"

last=9000
follow "Recipes for a campaign"
! kedge keep --store mistyped 2 2>/dev/null && [ ! -e mistyped ] || wrong "kedge keep has made a store"
follow "Keep a restart for each model month"
S=checkpoints
for month in 3000 6000 9000; do [[ " $(steps durable) " == *" $month "* ]] || wrong "step $month is not kept: $(op list)"; done

follow "Archive the restarts"
for month in 3000 6000 9000; do [[ " $(S=../archive steps durable --store-only) " == *" $month "* ]] || wrong "step $month is not archived"; done

follow "Back the job up"
rm -r checkpoints/checkpoints/*
follow "Put the backup back"

follow "Share a checkpoint with a colleague"
last=7000
follow "Branch an experiment"; resumed 6000
cd ../run42 || no_setup "no directory"

last=10000
follow "Upgrade the model"; resumed 9000
last=11000
sbatch job.sbatch ./model-v2 >"$T/log" 2>&1; resumed 10000
grep -qx "launch 2 of version 2" "$T/log" || wrong "the new region did not come back: $(cat "$T/log")"
follow "Return to the old version"; resumed 9000
right "every recipe works"
