#!/bin/bash
# docs/integrate.md says to protect a derived type's allocatable components one by one, and that an array moves on
# "assigning another shape, or move_alloc". But `now = next`, of the whole type and the same shape, moves the component too.
# Kedge then saves freed memory, and the restore succeeds with it.
# Right (P3a, C21): the values, or a refusal. CONTROL=1 assigns the component instead.
. "$(dirname "$0")/../../lib/lib.sh" local
how="type"; control && how=component
build fortran-type-assignment.f90
cluster up --nodes 2 --racks 2
refused() { grep -q ^refused log || return 0; control && wrong "an array that stayed was refused"; right refused; }
on ./model "$how" >log 2>&1; cat log; refused
grep -q ^durable log || no_setup "nothing was saved"
on ./model "$how" >log 2>&1; head -5 log; refused
grep -q 'step 5: 0 of' log && right "the field came back"
wrong "the checkpoint was durable, but the field did not come back"
