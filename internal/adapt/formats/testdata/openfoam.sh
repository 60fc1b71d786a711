#!/bin/bash
# Runs OpenFOAM's cavity on a few cells in each of its formats, and puts the time directories in whole/.
set -e
export WM_PROJECT_DIR=/usr/share/openfoam OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
mkdir whole

solve() {
  cp -r /usr/share/doc/openfoam-examples/examples/incompressible/icoFoam/cavity/cavity "$1"
  cd "$1"
  find . -name '*.gz' -exec gunzip {} +
  sed -i 's/(20 20 1)/(4 4 1)/' system/blockMeshDict
  sed -i "s/^endTime.*/endTime 0.1;/; s/^writeFormat.*/writeFormat $2;/; s/^writeCompression.*/writeCompression $3;/" system/controlDict
  blockMesh
  if [ -z "$4" ]; then
    icoFoam
    cp -r 0.1 "../whole/$1"
    return
  fi
  echo 'FoamFile { version 2.0; format ascii; class dictionary; object decomposeParDict; }
    numberOfSubdomains 2; method simple; simpleCoeffs { n (2 1 1); delta 0.001; }' >system/decomposeParDict
  decomposePar -fileHandler "$4"
  mpirun --oversubscribe -np 2 icoFoam -parallel -fileHandler "$4"
  mkdir -p "../whole/$1/processors2"
  cp -r processors2/0 "../whole/$1/processors2" # what decomposePar wrote has no count of blocks in its headers
  cp -r processors2/0.1 "../whole/$1"
}

(solve ascii ascii off)
(solve binary binary off)
(solve gzip ascii on)
(solve collated-ascii ascii on collated)
(solve collated-binary binary off collated)
