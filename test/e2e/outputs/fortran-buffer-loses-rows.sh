#!/bin/bash
# A Fortran model never flushes its outputs, as MITgcm does not. It is killed two steps after a checkpoint.
# Wrong: the rows that were in its buffers are missing, and the job exits with 0. Right: each step once, whether or not --output-flushed is given.
# With CONTROL=1 gfortran has no buffers.
. "$(dirname "$0")/../../lib/lib.sh" run
build unflushed.f90
control && export GFORTRAN_UNBUFFERED_ALL=y
for flag in --output-flushed ""; do
  new_store "$T/store$flag-2"; run_flags[1]=$T/store$flag-2
  run --ranks 1 --output own $flag -- ../model || wrong "status $?"
  [ "$(cat own named | xargs)" = "header $(seq 20 | xargs) $(seq 20 | xargs)" ] || wrong "the outputs have $(cat own named | xargs)"
done
right "each step is there once"
