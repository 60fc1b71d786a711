#!/bin/bash
# A Fortran type with an allocatable scalar is protected whole. The scalar is a bare address, so the guard against allocatable components does not see it.
# The checkpoint becomes durable without its value, and the restore puts the old process's address there.
# Right (P3a, C21): a refusal, or the value. With CONTROL=1 the components are protected one by one, as the manual asks.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-allocatable-scalar.f90
how=whole; control && how=parts
cluster up --nodes 2 --racks 2
on ./model $how >log 2>&1
grep -q '^refused.*component' log && ! control && right "refused"
grep -q ^durable log || no_setup "$(cat log)"
on ./model $how >log 2>&1
grep -q '^time 3.5' log && right "the value came back"
grep -q '^refused' log && wrong "the checkpoint was durable, and cannot be restored"
grep -q '^restored step 7' log || no_setup "$(cat log)"
wrong "the checkpoint was durable and the restore succeeded, but the scalar was never saved"
