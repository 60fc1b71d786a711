#!/bin/bash
# A Fortran model appends unformatted records to an output, of which the first has only zeros. Between two checkpoints its disk fills, and then has room again.
# Wrong: gfortran reports nothing, and leaves a hole for the records that it dropped. The next checkpoint is saved with that.
# Right (promise 15): the output ends as that of a run with room, if need be after a failed call and a restart. With CONTROL=1 the disk never fills.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
build unformatted.f90
mkdir small; mount -t tmpfs -o size=16m none small || no_setup "no tmpfs"
first_at_exit 'umount -l "$T/job/small"'
cd small
control || export FILL='[ $KEDGE_LAUNCH != 1 ] || cat /dev/zero >filler; true'
run --ranks 1 -- "$T/model" || wrong "status $?"
python3 -S -c "import sys; sys.stdout.buffer.write(b''.join(n.to_bytes(4, sys.byteorder) * 10000 for n in range(60)))" | cmp - records && right "each record is there once"
wrong "status 0, and the output differs"
