#!/bin/bash
# gfortran moves an array at `u = cshift(v, 1)` with the same shape, if u is an allocatable dummy.
# Wrong: Kedge saves what lies at the old address as "u", and every call succeeds.
# Right (promise 3): a load gives u's values. With CONTROL=1 the dummies are not allocatable.
. "$(dirname "$0")/../../lib/lib.sh" local
flag=-UCONTROL; control && flag=-DCONTROL
build fortran-same-shape-moves.f90 model -cpp $flag
cluster up --nodes 2 --racks 2
model() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- ./model "$1" </dev/null >log 2>&1 && grep '^state' log; }
for at in 10 20 30; do
  saved=$(model $at) || wrong "step $at was not saved: $(cat log)"
  restored=$(model $at) || wrong "step $at was not loaded: $(cat log)"
  [ "$saved" = "$restored" ] || wrong "the checkpoint of step $at has other values than u had"
  "$K" reset --yes --store "$S" >/dev/null || no_setup "no reset"
done
right "each checkpoint came back"
