#!/bin/bash
# docs/integrate.md says to protect Fortran variables "where they are declared, or through assumed-shape dummies", and that
# "a section with gaps is refused". Given cells%salt through an assumed-shape TARGET dummy, gfortran passes a temporary copy.
# kedge_protect accepts it, every checkpoint saves the dead temporary and becomes durable, and a restore writes into that
# freed memory (stack or heap) and returns KEDGE_OK while the model's field keeps its initial values.
# Right (promise 3): the exact values or an error.
# CONTROL=1 passes a plain array through the same helper, which must work.
. "$(dirname "$0")/../../lib/lib.sh" local
ulimit -c 0
mpif90 -O2 -o prog "$HERE/fortran-assumed-shape.f90" -I"$P/include" -L"$P/lib" -lkedge_fortran -lkedge -Wl,-rpath,"$P/lib" || exit 2
cluster up --nodes 2 --racks 2
how=record; [ "$CONTROL" = 1 ] && how=plain
run() { timeout -s KILL 60 "$K" local exec --dir "$T/k" -- ./prog "$1" $how >"$1.log" 2>&1; }
refused() { grep -q ^refused "$1" || return; [ $how = record ] && right "$(grep ^refused "$1")"; echo "WRONG: a plain array was $(grep ^refused "$1")"; exit 1; }
run save; refused save.log
grep -q durable save.log || { cat save.log; exit 2; }
run load; rc=$?
refused load.log
[ $rc = 0 ] && grep -q 'step 100: 0 of' load.log && right "$(grep restored load.log)"
echo "WRONG: the checkpoint was durable, and then $(grep restored load.log || echo "the restore crashed the program (status $rc)")"; exit 1
