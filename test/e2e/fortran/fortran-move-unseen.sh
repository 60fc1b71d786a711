#!/bin/bash
# As fortran-same-shape-moves, but the program is linked with the static Fortran library, so that nothing could see its calls of free.
# Right (promise 3): a load gives u's values. With CONTROL=1 it is linked with the shared one.
. "$(dirname "$0")/../../lib/lib.sh" local
library=$P/lib/libkedge_fortran.a; control && library=-lkedge_fortran
build fortran-same-shape-moves.f90 model -cpp "$library" -Wl,--as-needed
cluster up --nodes 2 --racks 2
model() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- ./model "$1" </dev/null >log 2>&1 && grep '^state' log; }
for at in 10 20 30; do
  saved=$(model $at) || wrong "step $at was not saved: $(cat log)"
  restored=$(model $at) || wrong "step $at was not loaded: $(cat log)"
  [ "$saved" = "$restored" ] || wrong "the checkpoint of step $at has other values than u had"
  "$K" reset --yes --store "$S" >/dev/null || no_setup "no reset"
done
right "each checkpoint came back"
