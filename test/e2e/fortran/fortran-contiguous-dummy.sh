#!/bin/bash
# The interior u(1:nx, 1:ny) of a field with a halo goes through a CONTIGUOUS dummy, as is usual in models, and so is copied.
# Wrong: that temporary copy is saved later, and restored into, while the field keeps its initial values.
# Right (promise 3): the exact values. CONTROL=1 passes the whole field through the same dummy.
. "$(dirname "$0")/../../lib/lib.sh" local
how=interior; control && how=whole
build fortran-contiguous-dummy.f90
cluster up --nodes 2 --racks 2
on ./model "$how" >log 2>&1
grep -q ^durable log || wrong "nothing was saved: $(cat log)"
on ./model "$how" >log 2>&1 && grep -q 'step 100: 0 of' log && right "the field came back"
wrong "the checkpoint was durable, and then: $(head -3 log)"
