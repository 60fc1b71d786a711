#!/bin/bash
# Models in C and Fortran open their files of --output for each row, and are told at each launch that ranks of a lost node may be running. They are killed.
# Wrong: another process can add a row to a resumed launch's file, or the link that prevents it costs a row, or outlasts the model. With CONTROL=1 nobody tries.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/diarist.sh.inc"
kill_at 1.0.7; kill_at 2.0.12; hold 3.0.13
run --ranks 1 --output rows.0 -- sh -c 'KEDGE_STRAY_RANKS=1 HOW=reopen ../model 18 && tail -n 1 rows.0 >../last' & job=$!
await reached 3.0.13
control || echo stray >>rows.0
release 3.0.13
wait $job && is_whole 18 rows.0 && [ "$(<../last)" = 18 ] && [ ! -e .rows.0.kedge ] || wrong "the output has: $(xargs <rows.0)"

build "$ROOT/test/e2e/outputs/reopener.f90"
S=$T/second; new_store "$S"; run_flags[1]=$S
run --ranks 1 --max-failures 2 --output own -- env KEDGE_STRAY_RANKS=1 ../model || wrong "the Fortran job gave $?"
[ "$(xargs <own)" = "header $(seq 20 | xargs)" ] && right "each step is there once"
wrong "the Fortran model's output has $(xargs <own)"
