#!/bin/bash
# The disk of a Fortran model's output is full from step 10 until the model ends. gfortran reports no failure, even to FLUSH.
# Wrong: step 10 is saved with a short output, and the job resumes from it and exits with 0. Right: each step once. CONTROL=1 leaves the disk room.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build unflushed.f90
mkdir small; mount -t tmpfs -o size=1m none small || no_setup "no tmpfs"
first_at_exit 'umount -l "$T/job/small"'
cd small
control || export BEFORE_10='cat /dev/zero >filler; true'
run --ranks 1 -- sh -c '"$T/model"; status=$?; rm -f filler; exit $status' || wrong "status $?"
[ "$(xargs <named)" = "$(seq 20 | xargs)" ] && right "each step is there once"
wrong "the output has $(xargs <named)"
