#!/bin/bash
# OpenFOAM's writeObjects writes U and p more often than the solver writes its sets, which also have the flux phi. Kedge saves such a
# directory as the newest checkpoint. After a crash icoFoam silently makes up phi, and the job exits with 0 and another result.
# Right (promise 14; docs/run.md: such directories "are passed over"): the result is that of an unbroken run.
# CONTROL=1 has the function object write only p.
# Needs: openfoam openfoam-examples
. "$(dirname "$0")/../../lib/lib.sh" run
export WM_PROJECT_DIR=/usr/share/openfoam
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || no_setup "there is no OpenFOAM"
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^writeInterval .*/writeInterval 20;/' system/controlDict
blockMesh >../setup.log 2>&1 || no_setup "blockMesh failed"
sed -i 's/^writeInterval .*/writeInterval 10;/; s/^endTime .*/endTime 0.1;/' system/controlDict
echo "functions { f { type writeObjects; libs (utilityFunctionObjects); objects ($([ -n "$CONTROL" ] || echo U) p); writeControl timeStep; writeInterval 2; } }" >>system/controlDict
cp -r . ../unbroken; (cd ../unbroken && icoFoam >solver.log) || no_setup "icoFoam failed"
cat > ../model.sh <<'M'
if [ $KEDGE_LAUNCH = 1 ]; then
  sed -i "s/^endTime .*/endTime 0.04;/" system/controlDict; icoFoam >../solver.log
  sh ../await "[0-9.]*"
  exit 1
fi
echo "resumed from $KEDGE_RESTORED_SET:" $(ls "$KEDGE_RESTORED_SET")
sed -i 's/^endTime .*/endTime 0.1;/' system/controlDict; exec icoFoam >../solver.log 2>&1
M
run --watch '{time}' --watch '{time}/phi*' --start-from none --check openfoam -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && cmp 0.1/U ../unbroken/0.1/U && right "the result is that of an unbroken run"
wrong "exit $rc, and not the result of an unbroken run"
