#!/bin/bash
# The source builds with clang and flang, behind Open MPI's wrappers.
. "$(dirname "$0")/site.sh"
export OMPI_CC=clang OMPI_FC=flang-new-19

install_source CC=clang
compile mpicc "$P/share/kedge/examples/c/heat.c" kedge
compile "mpifort -L/usr/lib/llvm-19/lib" "$HERE/drift.f90" kedge-fortran
survive heat drift
right "clang and flang"
