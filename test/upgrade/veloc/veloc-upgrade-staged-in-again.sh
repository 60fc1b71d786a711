#!/bin/bash
# Under 0.3.0, a VeloC job takes over "mesh" in `persistent`, which it never writes. Its second run stages the mesh in again, and begins a slow name, "stats".
# It is upgraded, and rolled back behind that run. Links and times are now the same for both names. Wrong: it goes on without its mesh, or with the abandoned "stats".
# Right (promise 3): it is refused until the user has said which is which, even after it has saved again. OLD is release 0.3, installed. With CONTROL=1 the mesh keeps its times.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { ranks 2 ./model "$@" >log 2>&1; }
step() { "$K" list --store "$T/k/store" | awk -v step="$1" '$1 ~ /^[0-9]+$/ && $2 == step { print $1; exit }'; }
is_gone() { [ -z "$(step "$1")" ]; }
mkdir persistent
for rank in 0 1; do echo mesh >mesh.$rank; ln -s "$T/mesh.$rank" persistent/mesh-$rank-1.dat; done
date_mesh() { touch -h -d "$1" mesh.? persistent/mesh-*; }
date_mesh '1 hour ago'
new=$P P=${OLD:?} K=$OLD/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
run save:ocean:20 && "$K" pin "$(step 20)" --store "$T/k/store" || no_setup "$(cat log)"
control || date_mesh now
run restart:ocean offered:mesh:1 save:ocean:30 write:stats:2 save:ocean:{40,50,60,70} || no_setup "$(cat log)"
await is_gone 2
cluster down
P=$new K=$new/bin/kedge
build veloc_calls.c
cluster up --nodes 2 --racks 2
"$K" rollback "$(step 20)" --store "$T/k/store" || no_setup "no rollback"

run restart:ocean offered:mesh:-1 save:ocean:25 && wrong "the run went on without its mesh"
KEDGE_VELOC_ADOPT=mesh run restart:ocean offered:mesh:1 save:ocean:{25,26,27,28} || wrong "$(cat log)"
await is_gone 70
run restart:ocean offered:mesh:1 offered:stats:-1 || wrong "$(cat log)"
"$K" rollback "$(step 20)" --store "$T/k/store" || no_setup "no second rollback"
run restart:ocean && wrong "a checkpoint from before the choice went on without it"
export KEDGE_VELOC_ADOPT=mesh
run restart:ocean offered:mesh:1 offered:stats:-1 || wrong "after the second rollback: $(cat log)"
rm persistent/stats-*
run restart:ocean offered:mesh:1 offered:stats:-1 save:ocean:30 write:stats:2 || wrong "$(cat log)"
right "the job has its mesh, and not the abandoned name"
