#!/bin/bash
# A program writes the slots A and B in turn, twice a month. In mid-month a set also has the sums of the monthly means, so that file always goes to the slot A.
# Kedge counts that file's turns by its changes of slot, so it takes each later version for a part of the first set.
# Wrong: later sets are saved without it, with no warning and no pin, and the restore moves it aside. Right (B12, R10): a restored set has all its files.
# With CONTROL=1 every set has that file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo restart.$KEDGE_RESTORED_SET.* >../restored; exit 0; }
for step in 1 2 3 4 5 6 7 8; do
  slot=A; [ $((step % 2)) = 1 ] || slot=B
  echo $step >restart.$slot.state
  [ $slot$CONTROL = B ] || echo $step >restart.$slot.sums
  sleep 0.7
done
sh ../await 7; exit 1
M
run --watch 'restart.{slot}.*' -- sh ../model.sh >../log 2>&1; cat ../log
grep -qs state ../restored || no_setup "there was no relaunch"
grep -q 'A.state' ../restored && ! grep -q sums ../restored && wrong "the restored set has only $(cat ../restored)"
right "the restored set has $(cat ../restored)"
