#!/bin/bash
# A VeloC program has a second name, "stats", that begins after a spin-up. The job comes to step 30, and the user rolls it back to step 20.
# That checkpoint has no "stats", so the library looks in `persistent`, and hands out version 30, which the rollback has abandoned.
# The run mixes ocean 20 with stats 30, counts ten steps twice, and exits with 0.
# Right (promise 3; veloc-scr.md: `persistent` serves "if Kedge has no checkpoint"): the result of an unbroken run.
# With CONTROL=1 the user also empties `persistent`.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-rollback-later-name.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run() { timeout -k 5 110 "$K" run --dir "$T/k" -- mpirun -n 2 ./model "$1" >log 2>&1 </dev/null; }
cluster up --nodes 2 --racks 2 --keep-durable 4
run 20 && run 30 || no_setup "$(cat log)"
id=$("$K" list --store "$T/k/store" | awk '$2 == 20 { print $1 }')
"$K" rollback "$id" --store "$T/k/store" || no_setup "no rollback"
control && rm -r persistent
run 40; status=$?
grep -E '^(kedge|started|result)' log
grep -q '^started with ocean 20' log || no_setup "status $status"
[ $status = 0 ] && grep -q '^result 610$' log && right "the result of an unbroken run"
wrong "status $status, $(grep '^started' log), and $(grep '^result' log) in place of 610"
