#!/bin/bash
# docs/integrate.md says to protect Fortran variables "through assumed-shape dummies", and that "a section with gaps is refused".
# If the dummy is also CONTIGUOUS, as is usual in models, the interior u(1:nx, 1:ny) of a field with a halo is accepted:
# the compiler's temporary copy is saved, and later restored into, while the field keeps its initial values.
# Right (P3a, C21): the values, or a refusal. CONTROL=1 passes the whole field through the same dummy.
. "$(dirname "$0")/../../lib/lib.sh" local
ulimit -c 0
how=interior; control && how=whole
build fortran-contiguous-dummy.f90
cluster up --nodes 2 --racks 2
refused() { grep -q ^refused log || return 0; control && wrong "a whole field was refused"; right refused; }
on ./model $how >log 2>&1; cat log; refused
grep -q ^durable log || no_setup "nothing was saved"
on ./model $how >log 2>&1; head -5 log; refused
grep -q 'step 100: 0 of' log && right "the field came back"
wrong "the checkpoint was durable, but the field did not come back"
