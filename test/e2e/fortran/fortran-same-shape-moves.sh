#!/bin/bash
# gfortran moves an array at `u = cshift(v, 1)` with the same shape,
# if u is an allocatable dummy. The protected address is then free, or in other use.
# Kedge saves what lies there as "u", every call succeeds, and a restore gives other values than u had.
# Right (P3a, C21): a restore gives u's values, or the checkpoint is refused. With CONTROL=1 the dummies are not allocatable.
. "$(dirname "$0")/../../lib/lib.sh" local
flag=-UCONTROL; control && flag=-DCONTROL
build fortran-same-shape-moves.f90 model -cpp $flag
cluster up --nodes 2 --racks 2
model() { timeout -k 5 60 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- ./model "$1" </dev/null >log 2>&1 && grep '^state' log; }
for at in 10 20 30; do
  if saved=$(model $at); then
    restored=$(model $at) || no_setup "$(cat log)"
    echo "saved: $saved; restored: $restored"
    [ "$saved" = "$restored" ] || wrong "the checkpoint of step $at has other values than u had"
  else
    grep refused log && ! control || no_setup "$(cat log)"
  fi
  "$K" reset --yes --store "$T/k/store" >/dev/null || no_setup "no reset"
done
right "each checkpoint came back or was refused"
