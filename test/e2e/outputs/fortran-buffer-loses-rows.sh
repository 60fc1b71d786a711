#!/bin/bash
# A Fortran model never flushes its outputs, as MITgcm does not. It is killed two steps after a checkpoint.
# Wrong: the rows that were in its buffers are missing, and the job exits with 0. Right: each step once.
# With CONTROL=1 gfortran has no buffers.
. "$(dirname "$0")/../../lib/lib.sh" run
build unflushed.f90
control && export GFORTRAN_UNBUFFERED_ALL=y
run --ranks 1 --output own -- ../model || wrong "status $?"
[ "$(cat own named | xargs)" = "header $(seq 20 | xargs) $(seq 20 | xargs)" ] || wrong "the outputs have $(cat own named | xargs)"
right "each step is there once"
