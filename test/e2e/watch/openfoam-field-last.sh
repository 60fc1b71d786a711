#!/bin/bash
# OpenFOAM's writeObjects writes p more often than the solver writes its sets, and the end time is no multiple of the solver's interval.
# The last time directory so has only p. Kedge passes over the like before it, but ends with 70 for this one, and so does every rerun.
# Right (docs/run.md: such directories "are passed over"): status 0, with the last whole set durable.
# CONTROL=1 ends at a whole set.
# Needs: openfoam openfoam-examples
. "$(dirname "$0")/../../lib/lib.sh" run
export WM_PROJECT_DIR=/usr/share/openfoam
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || no_setup "there is no OpenFOAM"
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^writeInterval .*/writeInterval 20;/' system/controlDict
blockMesh >../setup.log 2>&1 || no_setup "blockMesh failed"
sed -i "s/^endTime .*/endTime $([ -n "$CONTROL" ] && echo 0.5 || echo 0.55);/" system/controlDict
echo "functions { p { type writeObjects; libs (utilityFunctionObjects); objects (p); writeControl timeStep; writeInterval 10; } }" >>system/controlDict
job() { run --watch '{time}' --watch '{time}/phi*' --start-from none --check openfoam -- sh -c 'exec icoFoam >../solver.log 2>&1' >../log 2>&1; rc=$?; cat ../log; }
job
[ -e 0.5/U ] || no_setup "icoFoam did not finish"
[ $rc = 70 ] && job
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && right "the job finished"
wrong "the job ends with status $rc, twice"
