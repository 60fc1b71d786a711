#!/bin/bash
# Plain make builds the source with MPICH.
. "$(dirname "$0")/site.sh"
use_mpich gcc gfortran

install_source
readelf -d "$P/lib/libscr.so" | grep -qF libmpi.so.12 || wrong "not built with MPICH"
compile mpicc "$P/share/kedge/examples/c/heat.c" kedge
compile mpifort "$HERE/drift.f90" kedge-fortran
survive heat drift
right "MPICH"
