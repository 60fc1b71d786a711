#!/bin/bash
# OpenFOAM, run by its recipe, ends with an unbroken run's fields after random kills. See lib/kills.sh.
# Needs: openfoam openfoam-examples slurm-wlm munge iproute2 util-linux
# Takes about 50 s
. "$(dirname "$0")/../../lib/lib.sh" slurm kills
export WM_PROJECT_DIR=/usr/share/openfoam
if [ "${FILES:-}" = memory ]; then recipe openfoam-in-memory openfoam-rank.sh; else recipe openfoam; fi
cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity/* . || no_setup "no example"
find . -name '*.gz' -exec gunzip {} +
sed -i 's/^startFrom .*/startFrom latestTime;/; s/^writeFormat .*/writeFormat binary;/; s/^deltaT .*/deltaT 0.0009765625;/; s/^timePrecision .*/timePrecision 12;/
  s/^writeInterval .*/writeInterval 16;/; s/^endTime .*/endTime 100000;/' system/controlDict
sed -i 's/(20 20 1)/(40 40 1)/' system/blockMeshDict
sed -i 's/^nu .*/nu 0.00001;/' constant/transportProperties # or the flow would soon be steady, and forget a wrong restore
echo 'FoamFile { version 2.0; format ascii; class dictionary; object decomposeParDict; } numberOfSubdomains 4; method simple; coeffs { n (2 2 1); }' >system/decomposeParDict
{ blockMesh && decomposePar; } >../made 2>&1 || no_setup "OpenFOAM could not set the case up"
program=icoFoam inputs=system/controlDict
end_soon() {
  end=$(files_named phi | awk -F/ '$(NF - 1) > last { last = $(NF - 1) } END { printf "%.12g", last + 1 / 32 }')
  sed -i "s/^endTime .*/endTime $end;/" system/controlDict
}
unbroken() { on_two_nodes icoFoam -parallel; }
run_with_kills
[ "${FILES:-}" = memory ] || same_as_unbroken 'processor*/[0-9]*/{U,p,phi}'
op export "$T/exported" >/dev/null || wrong "no export"
find "$T/exported" -name 'processor?' -exec cp -r {} . \;
same_as_unbroken "processor*/$end/{U,p,phi}"
