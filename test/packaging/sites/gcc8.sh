#!/bin/bash
# The source builds with RHEL 8's gcc, glibc and kernel headers. Its gfortran is too old, so a later one adds the module afterwards.
. "$(dirname "$0")/site.sh"
old=$TOOLCHAINS/amd64/bin/x86_64-conda-linux-gnu
use_mpich "$old-gcc" "$old-gfortran"

install_source CC="$old-gcc"
grep -q 'The Fortran module is not built' make.log && [ ! -e "$P/include/kedge.mod" ] || wrong "gfortran 8 is not left out"
[ -e "$P/lib/libscr.so" ] || wrong "no SCR library"
compile mpicc "$P/share/kedge/examples/c/heat.c" kedge

! make -s -C "$P/share/kedge/src" FC="$old-gfortran" 2>make.log && grep -q 'Set FC to' make.log || wrong "FC=gfortran 8 is not refused"
use_mpich "$old-gcc" gfortran
make -s -j4 -C "$P/share/kedge/src" || wrong "cannot add the module"
compile mpifort "$HERE/drift.f90" kedge-fortran
survive heat drift
right "gcc 8"
