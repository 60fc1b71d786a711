#!/bin/bash
# A pointer has the date, the time of day and the newest set's number. The set 7 is written at eight seconds past a minute, on the eighth.
# Wrong: the set 8 is saved with the pointer of the set 7, so after a crash the job ends with 0 and has step 8 twice.
# Right (R9, R12): each step once. With CONTROL=1 it is written at another second.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=5; [ ! -e latest ] || read -r _ _ _ last <latest
for step in $(seq $((last + 1)) 10); do
  echo $step >>out.txt; sleep 0.3; echo $step >restart.$step
  time=13:20:00; [ $step != 7 ] || time=13:10:$([ -n "$CONTROL" ] && echo 30 || echo 08)
  echo "2027-01-08 $time checkpoint $step" >latest; sleep 0.7
  [ $KEDGE_LAUNCH$step != 19 ] || { sh ../await 8; exit 1; }
done
M
run --watch 'restart.{step}' --watch latest --output out.txt -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "6 7 8 9 10" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
