#!/bin/bash
# A Fortran module's array of tiles is protected whole. Each tile has an allocatable field, which the first tile, being land, has not allocated.
# The manual says that a checkpoint is refused if a protected type has an allocated array in it, but Kedge looks only into the first record.
# The checkpoint becomes durable without any field, and the restore succeeds and leaves the old process's addresses in the tiles.
# Right (P3a, C21): a refusal, or the values. With CONTROL=1 the first tile has a field too.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-later-record.f90
first=land; control && first=sea
cluster up --nodes 2 --racks 2
on ./model save $first >log 2>&1
cat log
grep -q '^refused.*component' log && right "refused"
grep -q ^durable log || no_setup "the program failed"
on ./model load $first >log 2>&1
head -4 log
grep -q '^restored step 7' log || no_setup "the restore failed"
grep -q '^0 values are wrong' log && right "the values came back"
wrong "the checkpoint was durable and the restore succeeded, but the fields were never saved"
