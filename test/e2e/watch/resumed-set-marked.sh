#!/bin/bash
# A program writes "30 previous 20" to its pointer after the set 30. Its script appends a note to the set that it resumes from, and the program then reads that set.
# Kedge gives the file up at the note, misses the read, and takes the launch for one that went back. Later launches get a pointer to a set that is not there.
# Wrong: the job is given up, and so is each rerun. Right: it finishes with each step once. With CONTROL=1 there is no note.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'r.{step}' --watch latest
cat > ../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || echo $KEDGE_RESTORED_SET >latest
last=0
if [ -e latest ]; then
  read -r last _ <latest; [ -e r.$last ] || exit 3
  [ -n "$CONTROL" ] || echo "resumed in launch $KEDGE_LAUNCH" >>r.$last
  read -r last <r.$last
fi
for s in $(seq $((last + 10)) 10 70); do
  echo $s >>out.txt; sleep 0.2
  { echo $s; seq 5000; } >r.$s; echo "$s previous $((s - 10))" >latest; sleep 0.6
  [ $s = 40 ] && [ ! -e ../crashed ] && { : >../crashed; : >r.50; sh ../await 30; exit 1; }
done
exit 0
M
job() { run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >>../log 2>&1; rc=$?; }
job; [ $rc = 0 ] || job; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "10 20 30 40 50 60 70" ] && right "each step is there once"
wrong "status $rc, twice, and the output has $(xargs <out.txt)"
