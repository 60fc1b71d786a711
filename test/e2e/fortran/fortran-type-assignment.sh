#!/bin/bash
# `now = next`, of a whole derived type, moves its allocatable component, although the shape stays.
# Wrong: Kedge saves the freed memory, and a restore succeeds with it.
# Right (promise 3): the exact values. CONTROL=1 assigns the component instead.
. "$(dirname "$0")/../../lib/lib.sh" local
how="type"; control && how=component
build fortran-type-assignment.f90
cluster up --nodes 2 --racks 2
on ./model "$how" >log 2>&1
grep -q ^durable log || wrong "nothing was saved: $(cat log)"
on ./model "$how" >log 2>&1 && grep -q 'step 5: 0 of' log && right "the field came back"
wrong "the checkpoint was durable, and then: $(head -3 log)"
