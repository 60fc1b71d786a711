#!/bin/bash
# The header of a topology table ends in a comment: `node,rack,row # from facilities`.
# Wrong: the last heading is no longer known, so the rows are dropped with no word. A saved checkpoint is lost with one row. Release 0.7.0 read them.
# Right (promise 1; rows.md: Kedge refuses a table "that leaves any doubt"): the rows are read, or the file is refused. With CONTROL=1 there is no comment.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/sheet.sh.inc"
printf '%s\n' "node,rack,row$(control || echo ' # from facilities')" n1,r1,A n2,r2,A n3,r3,B n4,r4,B n5,r5,C n6,r6,C >table
unit=row survives_each_rack
