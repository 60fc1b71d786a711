#!/bin/bash
# A program writes its pointer, "checkpoint 9 previous 8", and at once its set. With FORM=time the pointer has a time of day instead, which is 13:10:08 for the set 9.
# Wrong: the set 8 is saved with the pointer of the set 9. After a crash the output is cut to step 8, the program goes on from 9, and ends with 0 without step 9.
# Right (R9, R12): each step once. With CONTROL=1 the pointer has no other number. GAP is the time from the pointer to the set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=5; [ ! -e latest ] || read -r _ last _ <latest
for step in $(seq $((last + 1)) 10); do
  echo $step >>out.txt; sleep 0.3
  more="previous $((step - 1))"
  [ "$FORM" != time ] || { more="at 13:20:00"; [ $step != 9 ] || more="at 13:10:08"; }
  [ -z "$CONTROL" ] || more=
  echo "checkpoint $step $more" >latest; sleep ${GAP:-0.02}; echo $step >restart.$step; sleep 0.7
  [ $KEDGE_LAUNCH$step != 19 ] || { sh ../await 8; exit 1; }
done
M
run --watch 'restart.{step}' --watch latest --output out.txt -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "6 7 8 9 10" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
