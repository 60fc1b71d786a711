#!/bin/bash
# OpenFOAM, watched as in examples/watch/openfoam.sbatch, with a standard function object that writes its field more
# often than the solver does. Kedge saves those time directories, which have no U or p, as sets. They push the whole
# sets out, so after one crash the job cannot resume (exit 70), and no kept checkpoint is worth a rollback.
#
# Right (promise 14): the job resumes from a whole set and finishes.
# CONTROL=1 has the function object write together with the solver.
# Needs: openfoam openfoam-examples openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh"
new_store checkpoints
export WM_PROJECT_DIR=/usr/share/openfoam OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_mpi_yield_when_idle=1
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || exit 2
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^deltaT .*/deltaT 0.0005;/
  s/^writeInterval .*/writeInterval 200;/; s/^endTime .*/endTime 0.5;/' system/controlDict
echo "functions { v { type vorticity; libs (fieldFunctionObjects); writeControl timeStep; writeInterval $([ -n "$CONTROL" ] && echo 200 || echo 20); } }" >>system/controlDict
sed -i 's/(20 20 1)/(100 100 1)/' system/blockMeshDict
echo 'FoamFile { version 2.0; format ascii; class dictionary; object decomposeParDict; } numberOfSubdomains 2; method simple; coeffs { n (2 1 1); }' >system/decomposeParDict
{ blockMesh && decomposePar; } >setup.log 2>&1 || { echo "OpenFOAM could not set the case up"; exit 2; }
kedge run --store checkpoints --agent "--dir $T/node" --watch 'processor{rank}/{time}' --watch 'processor{rank}/{time}/phi*' --start-from none --check openfoam -- mpirun --bind-to none --oversubscribe -n 2 icoFoam -parallel >out 2>&1 &
running=$!
for i in $(seq 2400); do grep -q '^Time = 0.385' out || ! kill -0 $running 2>/dev/null && break; sleep 0.05; done
if ! kill -0 $running 2>/dev/null; then
  wait $running; status=$?; running=; grep '^kedge' out
  [ $status = 70 ] && grep -q 'not saved' out && { echo "WRONG: Kedge ended a job that writes whole sets"; exit 1; }
  echo "the job ended before the crash"; exit 2
fi
for p in $(pgrep -x icoFoam); do [ "$(readlink /proc/$p/cwd)" = "$T" ] && kill -STOP $p && victim=$p && break; done
[ -n "${victim:-}" ] || no_setup "the job ended before the crash"
S=$T/checkpoints within 120 holds list j # however slow the watcher is
kill -9 $victim
wait $running; status=$?; running=
grep '^kedge' out | cut -c1-200
[ $status = 0 ] && grep -q '^kedge.*resumed from' out && [ -e processor1/0.5/U ] && { echo "right: the job resumed and finished"; exit 0; }
for id in $(kedge list --store checkpoints --json | grep -o '"id": *[0-9]*' | tr -dc '0-9\n'); do
  kedge export --store checkpoints $id out.$id >/dev/null; kept=$((kept + 1)); [ -z "$(find out.$id -name U)" ] || whole=$((whole + 1))
done
echo "WRONG: exit $status after one crash; ${whole:-0} of the $kept kept checkpoints hold the velocity, though three whole sets were written"
exit 1
