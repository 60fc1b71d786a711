#!/bin/bash
# OpenFOAM, watched as in examples/watch/openfoam.sbatch, with a function object that writes p more often than the solver writes its sets.
# Kedge saves time directories that have only p, so after a crash before the first whole set the job cannot start again.
# Right (promise 14): the job starts again from its input, and finishes.
# CONTROL=1 has the function object write together with the solver.
# Needs: openfoam openfoam-examples
. "$(dirname "$0")/../../lib/lib.sh" run
export WM_PROJECT_DIR=/usr/share/openfoam
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || no_setup "there is no OpenFOAM"
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^writeInterval .*/writeInterval 50;/' system/controlDict
echo "functions { p { type writeObjects; libs (utilityFunctionObjects); objects (p); writeControl timeStep; writeInterval $([ -n "$CONTROL" ] && echo 50 || echo 5); } }" >>system/controlDict
blockMesh >../setup.log 2>&1 || no_setup "blockMesh failed"
cat > ../model.sh <<'M'
if [ $KEDGE_LAUNCH = 1 ]; then
  sed -i 's/^endTime .*/endTime 0.2;/' system/controlDict; icoFoam >../solver.log
  [ -n "$CONTROL" ] || sh ../await "[0-9.]*"
  exit 1
fi
sed -i 's/^endTime .*/endTime 0.5;/' system/controlDict; exec icoFoam >../solver.log 2>&1
M
run --watch '{time}' --watch '{time}/phi*' --start-from none --check openfoam -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ -e 0.5/U ] && right "the job finished"
wrong "exit $rc after one crash: $(grep -m1 'cannot find' ../solver.log)"
