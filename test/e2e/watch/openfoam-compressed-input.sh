#!/bin/bash
# An OpenFOAM case has compressed input fields, 0/U.gz and 0/p.gz, and writes plain ones, as "writeFormat binary" makes it do.
# Kedge takes each of the solver's sets for a function object's, and saves none for an hour, so a crash goes back to the start. Release 0.3.0 saved them.
# Right (promise 14): the job resumes from the last set but two.
# CONTROL=1 leaves the input uncompressed.
# Needs: openfoam openfoam-examples
. "$(dirname "$0")/../../lib/lib.sh" run
export WM_PROJECT_DIR=/usr/share/openfoam
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || no_setup "there is no OpenFOAM"
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^writeInterval .*/writeInterval 20;/' system/controlDict
blockMesh >../setup.log 2>&1 || no_setup "blockMesh failed"
[ -n "$CONTROL" ] || gzip 0/U 0/p
cat > ../model.sh <<'M'
if [ $KEDGE_LAUNCH = 1 ]; then
  icoFoam >../solver.log && touch ../ran
  for _ in $(seq 600); do "$K" list --store "$T/store" 2>/dev/null | grep -Eq '^ *[0-9]+ +3 ' || grep -q 'set 0.[1-3] is not saved' "$T/log" && break; sleep 0.2; done
  exit 1
fi
echo "$KEDGE_RESTORED_SET" > ../resumed
M
run --watch '{time}' --watch '{time}/phi*' --start-from none --check openfoam -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -e ../ran ] || no_setup "icoFoam did not finish"
[ $rc = 124 ] && no_setup "timed out"
[ "$(cat ../resumed)" = 0.3 ] && right "the job resumed from 0.3"
wrong "after five whole sets, the job resumed from '$(cat ../resumed)'"
