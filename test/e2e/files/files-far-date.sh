#!/bin/bash
# A restart file is dated 2300, which is more nanoseconds than 64 bits hold.
# Wrong: `kedge files save` says that the file changed while it was read, so no retry or wait helps.
# Right: it is saved, or the error names its date. With CONTROL=1 the year is 2200.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
year=2300
! control || year=2200
mkdir restart && echo 1 >restart/state && touch -d "$year-06-01" restart/state || no_setup "no directory"
on "$K" files save --after 0 restart 2>said && right "saved"
grep -q "is dated $year" said && right "the error names the date"
wrong "$(cat said)"
