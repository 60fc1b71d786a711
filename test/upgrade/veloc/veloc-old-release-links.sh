#!/bin/bash
# Under 0.3.0, a VeloC job takes over "mesh" in `persistent`, which it never writes, and begins a slow name, "stats", after step 20. No checkpoint of "stats" is kept.
# It is upgraded and rolled back to step 20. It goes on without asking for "stats", until the checkpoints that it left are gone.
# Right (promise 3): it is refused until it adopts "mesh". It is offered that and not "stats", then and later, whatever the links' times.
# OLD is release 0.3, installed. With CONTROL=1 the job never wrote "stats".
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
step() { "$K" list --store "$T/k/store" | awk -v step="$1" '$1 ~ /^[0-9]+$/ && $2 == step { print $1; exit }'; }
is_gone() { [ -z "$(step "$1")" ]; }
mkdir persistent
for rank in 0 1; do echo mesh >mesh.$rank; ln -s "$T/mesh.$rank" persistent/mesh-$rank-1000.dat; done
date_mesh() { touch -h -d "$1" mesh.? persistent/mesh-*; }
date_mesh '1 hour ago'
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:20 && "$K" pin "$(step 20)" --store "$T/k/store" || no_setup "$(cat log)"
stats=(write:stats:1 write:stats:2); control && stats=()
run restart:ocean save:ocean:30 "${stats[@]}" save:ocean:{40,50,60,70} || no_setup "$(cat log)"
await is_gone 2
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
"$K" rollback "$(step 20)" --store "$T/k/store" || no_setup "no rollback"

date_mesh now
run restart:ocean offered:mesh:-1 save:ocean:25 && wrong "the run went on without its mesh"
KEDGE_VELOC_ADOPT=mesh run restart:ocean offered:mesh:1000 save:ocean:{25,26,27,28} || wrong "$(cat log)"
await is_gone 70
run restart:ocean offered:mesh:1000 offered:stats:-1 save:ocean:30 write:stats:1 || wrong "$(cat log)"
"$K" rollback "$(step 20)" --store "$T/k/store" || no_setup "no second rollback"
run restart:ocean && wrong "a checkpoint from before the choice went on without it"
export KEDGE_VELOC_ADOPT=mesh
run restart:ocean offered:mesh:1000 offered:stats:-1 save:ocean:30 || wrong "after the second rollback: $(cat log)"
right "only what the job took over is offered"
