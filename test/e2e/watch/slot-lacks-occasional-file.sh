#!/bin/bash
# A program writes the slots A and B in turn, twice a month. In mid-month a set also has the sums of the monthly means, so that file always goes to the slot A.
# Kedge counts that file's turns by its changes of slot, so it takes each later version for a part of the first set.
# Wrong: later sets are saved without it, with no warning and no pin, and the restore moves it aside. Right: a restored set has all its files.
# With CONTROL=1 every set has that file.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'restart.{slot}.*'
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo restart.$KEDGE_RESTORED_SET.* >../restored; exit 0; }
for step in 1 2 3 4 5 6 7 8; do
  echo $step >restart.$step.state
  [ $((step % 2))$CONTROL = 0 ] || echo $step >restart.$step.sums
  sleep 0.7
done
echo 9 | tee restart.9.state >restart.9.sums; rm restart.8.*
sh ../await "[78]"; exit 1
M
run --watch 'restart.{step}.*' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; cat ../log
grep -qs state ../restored || no_setup "there was no relaunch"
grep -q '[1357].state' ../restored && ! grep -q sums ../restored && wrong "the restored set has only $(cat ../restored)"
right "the restored set has $(cat ../restored)"
