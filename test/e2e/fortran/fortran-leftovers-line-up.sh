#!/bin/bash
# A Fortran model protects a buffer of plain particle records, of which it has set only those in use. The rest still hold what an earlier allocation left, which had pointers. As fortran-unused-records, but a particle has 8 reals, the size of a descriptor.
# Kedge now searches every record, and refuses every checkpoint for "an allocatable or pointer component" that the type does not have.
# Right (P0, and a program that follows the manual of 0.3.0 keeps working): the checkpoint is accepted. With CONTROL=1 the model sets every record.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-leftovers-line-up.f90
all=(); control && all=(all)
cluster up --nodes 2 --racks 2
on ./model "${all[@]}" >log 2>&1
cat log
grep -q ^accepted log && right "the checkpoint was accepted"
grep -q '^refused.*component' log || no_setup "the program failed"
wrong "a type with no allocatable or pointer component was refused for having one"
