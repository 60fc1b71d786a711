#!/bin/bash
# While a program writes a set's directory, it keeps a file UNFINISHED there, and it starts from the newest directory that has none.
# Kedge takes that file's removal for the removal of an old set, keeps it under a second name, and saves it as a part of each later set.
# Wrong: the restore puts UNFINISHED into a finished set. The program goes back one more, and ends with 0 and a step twice in its output.
# Right: the set comes back as the program left it. With CONTROL=1 the program makes no such file.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
cat > ../model.sh <<'M'
last=0
for dir in restart.?; do [ ! -e $dir/state ] || [ -e $dir/UNFINISHED ] || read -r last <$dir/state; done
echo "given $KEDGE_RESTORED_STEP, starts from $last"
for step in $(seq $((last + 1)) 6); do
  echo $step >>out.txt; sleep 0.2
  mkdir -p restart.$step; [ -n "$CONTROL" ] || : >restart.$step/UNFINISHED
  sleep 0.6; echo $step >restart.$step/state
  rm -f restart.$step/UNFINISHED; sleep 0.6
  [ $KEDGE_LAUNCH$step != 15 ] || { sh ../await 3; exit 1; }
done
M
run --watch 'restart.{step}' --start-from none --check 2 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
