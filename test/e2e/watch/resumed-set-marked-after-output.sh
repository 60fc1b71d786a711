#!/bin/bash
# As resumed-set-marked, but the script first writes a line to the output, then appends its note to the restored set, and the program then reads that set.
# A write to the set after one to an output is what a misled program does too. So Kedge gives the file up, misses the read, and takes the launch for one that went back.
# Wrong: the job is given up, and so is each rerun. Right: it finishes with each step once. With CONTROL=1 the note comes before the line.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'r.{step}' --watch latest
cat > ../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || echo $KEDGE_RESTORED_SET >latest
last=0
if [ -e latest ]; then
  read -r last _ <latest; [ -e r.$last ] || exit 3
  for file in $([ -n "$CONTROL" ] && echo r.$last out.txt || echo out.txt r.$last); do echo "# resumed" >>$file; sleep 0.1; done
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
[ $rc = 0 ] && [ "$(grep -v '#' out.txt | xargs)" = "10 20 30 40 50 60 70" ] && right "each step is there once"
wrong "status $rc, twice, and the output has $(grep -v '#' out.txt | xargs)"
