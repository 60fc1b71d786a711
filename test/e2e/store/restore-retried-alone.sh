#!/bin/bash
# Another file has taken the name of rank 0's output. kedge_restore then fails on rank 0 alone, after the other ranks were told OK.
# The program tries up to three times. Rank 0's second try waits for ever for the other rank, since that is on the same node:
# the leader's time limit, which is 3 s here, counts a node's ranks as having joined if any one has.
# Right: the program gives up with the error. CONTROL=1 leaves the output alone.
. "$(dirname "$0")/../../lib/lib.sh" local
build restore-retried-alone.c
cluster up --nodes "${NODES:-1}" -- --attempt-deadline 3s
ranks 2 ./model >log 2>&1 || no_setup "$(cat log)"
rm energy.txt.kedge-spare # or the restore would go on from that
control || echo "another run's output" >energy.txt
timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k" -- ./model >log 2>&1
grep -e ^rank -e ^gave log
control && grep -q ^finished log && right "the job resumed"
! control && grep -q '^gave up' log && right "the program got its error"
grep -q '^rank 0 try 1: -' log && wrong "a second kedge_restore had not returned after 40 s"
no_setup "$(cat log)"
