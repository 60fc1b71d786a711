#!/bin/bash
# A Fortran model saves a buffer of plain particle records, of which it has set only those in use. The rest still hold
# the descriptors that an earlier allocation left, and a particle has the size of one.
# Wrong: every checkpoint is refused for a pointer component that the type does not have.
# Right: the checkpoint is accepted. With CONTROL=1 the model sets every record.
. "$(dirname "$0")/../../lib/lib.sh" local
build fortran-leftovers-line-up.f90
all=(); control && all=(all)
cluster up --nodes 2 --racks 2
on ./model "${all[@]}" >log 2>&1
grep -q ^accepted log && right "the checkpoint was accepted"
wrong "plain records were not saved: $(cat log)"
