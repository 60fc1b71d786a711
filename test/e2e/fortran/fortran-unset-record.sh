#!/bin/bash
# A Fortran routine protects a local record of daily means, of which the later ones are not set yet. They hold what earlier
# calls left on the stack, array descriptors among it, which must not pass for allocatable components.
# That worked with release 0.3.0. Right (C21): the record is saved and restored. CONTROL=1 sets every mean first.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-unset-record.f90
cluster up --nodes 2 --racks 2
for step in 1 2; do
  if control; then on ./model set; else on ./model; fi >log 2>&1
  grep -q ^refused log && wrong "$(grep ^refused log)"
  grep -q "^saved step $step" log || no_setup "$(tail -3 log)"
done
right "the record was saved and restored"
