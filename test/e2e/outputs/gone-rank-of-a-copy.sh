#!/bin/bash
# As in gone-rank-out-of-sight.sh, but it is a copy of the job, with a copy of the store, in which rank 0's directory is renamed. Then the original is deleted.
# Wrong: the original's file is cut, or the copy resumes and its own file is not. Right: a refusal, whose advice lets the copy go on.
# With CONTROL=1 nothing is renamed.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
mkdir r0 r1
run --ranks 2 -- sh -c 'cd r$KEDGE_RANK && exec ../../model 12' || no_setup "status $?"
cp -a "$T/job" "$T/copy"; cp -a "$S" "$T/copied-store"; cd "$T/copy"; run_flags=(--store "$T/copied-store" --agent "--dir $T/second-disk")
resume() { run --ranks 1 --max-failures 1 -- sh -c 'cd *0 && exec ../../model 10' >../log 2>&1; }
file=r1/stats.0001
if ! control; then
  mv r0 only0
  ! resume && grep -q 'move it to' ../log || wrong "no refusal: $(cat ../log)"
  (cd ../job; has_rows 12 r?/stats.000?; hides_nothing) || exit
  rm -r ../job
  ! resume && grep -q 'move it to' ../log || wrong "no refusal without the original: $(cat ../log)"
  mv $file only0; file=only0/stats.0001
fi
resume || wrong "$(cat ../log)"
[ "$(tail -1 $file)" = "10 100" ] || wrong "the file ends with $(tail -1 $file)"
right "only the copy's file is cut"
