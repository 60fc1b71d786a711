#!/bin/bash
# A Fortran array of 1,000 cells is protected whole. Each cell has an allocated list of particles, and the first cell's list has a length of 0.
# A descriptor of no elements is neither null nor an array to Kedge, so it takes the other 999 for leftovers. The checkpoint becomes durable without any particle.
# Right (P3a, C21): a refusal, as before 23567487, or the values. With CONTROL=1 the first cell has one particle.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-empty-first-record.f90
first=0; control && first=1
cluster up --nodes 2 --racks 2
on ./model save $first >log 2>&1
cat log
grep -q '^refused.*component' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
on ./model load $first >log 2>&1
head -4 log
grep -q '^restored step 7' log || no_setup "the restore failed"
grep -q '^0 values are wrong' log && right "the values came back"
wrong "the checkpoint was durable and the restore succeeded, but the particles were never saved"
