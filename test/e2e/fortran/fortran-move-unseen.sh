#!/bin/bash
# As fortran-same-shape-moves, but the program is linked with the static Fortran library, which does not see calls of free.
# Right (P3a, C21): a restore gives u's values, or the checkpoint is refused. With CONTROL=1 it is linked with the shared one.
. "$(dirname "$0")/../../lib/lib.sh" local
library=$P/lib/libkedge_fortran.a; control && library=-lkedge_fortran
mpif90 -O2 -cpp -o model "$HERE/fortran-same-shape-moves.f90" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" "$library" -lkedge || no_setup "cannot build"
cluster up --nodes 2 --racks 2
model() { timeout -k 5 60 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- ./model "$1" </dev/null >log 2>&1 && grep '^state' log; }
for at in 10 20 30; do
  if saved=$(model $at); then
    restored=$(model $at) || no_setup "$(cat log)"
    echo "saved: $saved; restored: $restored"
    [ "$saved" = "$restored" ] || wrong "the checkpoint of step $at has other values than u had"
  else
    grep refused log || no_setup "$(cat log)"
  fi
  "$K" reset --yes --store "$T/k/store" >/dev/null || no_setup "no reset"
done
right "each checkpoint came back or was refused"
