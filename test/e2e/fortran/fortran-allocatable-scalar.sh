#!/bin/bash
# A Fortran type with an allocatable scalar is named whole. In the type's bytes, that scalar is a bare address.
# Wrong: the checkpoint becomes durable without its value, and a restore puts the old process's address there.
# Right (promise 3): that does not compile, and the components come back one by one. CONTROL=1 tries only those.
. "$(dirname "$0")/../../lib/lib.sh" local
if ! control; then
  mpif90 -cpp -DWHOLE -fsyntax-only -I"$P/include" "$HERE/fortran-allocatable-scalar.f90" >log 2>&1 && wrong "the whole type compiled"
  grep -q 'no specific subroutine' log || no_setup "$(cat log)"
fi
build fortran-allocatable-scalar.f90 model -cpp
cluster up --nodes 2 --racks 2
on ./model >log 2>&1
grep -q ^durable log || wrong "nothing was saved: $(cat log)"
on ./model >log 2>&1 && grep -q '^time 3.5' log && right "the value came back"
wrong "the checkpoint was durable, and then: $(head -3 log)"
