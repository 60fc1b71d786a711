#!/bin/bash
# A job starts from two slots that are there. Its program looks at the step in each, reads the newer one again, and later writes one set over the older.
# It opens files as Fortran does, for reading and writing. Kedge takes the first look at each slot for a write, and now ignores the second at the newer.
# Wrong: the set is dated from that look, so the output grew meanwhile, and the status is 70. Right (R2): status 0. With CONTROL=1 the files are opened only to read.
. "$(dirname "$0")/../../lib/lib.sh" run
echo 2 >restart.A; echo 1 >restart.B
cat > ../model.sh <<'M'
look() { if [ -n "$CONTROL" ]; then read -r last <$1; else read -r last <>$1; fi; sleep 0.2; }
look restart.A; look restart.B; look restart.A
for i in 1 2 3; do echo $i >>out.txt; sleep 0.2; done
echo 3 >restart.B
M
run --watch 'restart.{slot}' --output out.txt -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ "$(cat restart.B)" = 3 ] || no_setup "the program did not finish"
[ $rc = 0 ] && right "the job finished"
wrong "status $rc, though the set is whole"
