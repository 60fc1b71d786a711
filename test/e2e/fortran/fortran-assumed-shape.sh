#!/bin/bash
# Given cells%salt through an assumed-shape dummy, gfortran passes a temporary copy.
# Wrong: checkpoints save that dead copy, and a restore succeeds while the model's field keeps its initial values.
# Right (promise 3): the exact values. CONTROL=1 passes a plain array through the same helper.
. "$(dirname "$0")/../../lib/lib.sh" local
how=record; control && how=plain
build fortran-assumed-shape.f90
cluster up --nodes 2 --racks 2
on ./model save $how >log 2>&1
grep -q ^durable log || wrong "nothing was saved: $(cat log)"
on ./model load $how >log 2>&1 && grep -q 'step 100: 0 of' log && right "the field came back"
wrong "the checkpoint was durable, and then: $(head -3 log)"
