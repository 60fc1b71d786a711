#!/bin/bash
# A program writes the slots A and B in turn, and after each a pointer with the slot and the step, such as "restart.A 30". Step 31 ends a month, so its set follows that of step 30 at once.
# The watcher never reads the pointer of step 30, and saves that set with the last one that named its slot, "restart.A 10".
# Wrong: after a crash the program takes the state of step 30 for that of step 10, and ends with 0 and a wrong result.
# Right (B12, R9): it is exact. With CONTROL=1 a second passes between the two sets.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
file=restart.B last=0 sum=0
[ ! -e latest ] || { read -r file last <latest; read -r sum <$file; }
for ((step = last + 1; step <= 40; step++)); do
  sum=$((sum + step))
  ((step % 10 == 0 || step == 31)) || continue
  [ $file = restart.A ] && file=restart.B || file=restart.A
  printf "%6d\n" $sum >$file; echo "$file $step" >latest
  [ $step = 30 ] && [ -z "$CONTROL" ] || sleep 1
  [ $KEDGE_LAUNCH$step != 131 ] || { sh ../await 3; exit 1; }
done
echo $sum >result
M
run --watch 'restart.{slot}' --watch latest -- bash ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 820 ] && right "it is exact"
wrong "status $rc, and the sum is $(cat result), not 820"
