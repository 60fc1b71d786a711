#!/bin/bash
# While a program writes a set's directory, it keeps a lock there, which is a symbolic link that holds its host and process id. It starts from the newest directory that has no lock.
# Kedge takes that link to nothing for a part of the set, and keeps it under a second name once it is removed.
# Wrong: the restore puts the lock into a finished set. The program goes back one more, and has a step twice in its output, and its last set is refused for having no lock.
# Right: the set comes back as the program left it, and the job ends with 0. With CONTROL=1 the program takes no lock.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0
for dir in restart.?; do [ ! -e $dir/state ] || [ -L $dir/lock ] || read -r last <$dir/state; done
echo "given $KEDGE_RESTORED_STEP, starts from $last"
for step in $(seq $((last + 1)) 7); do
  echo $step >>out.txt; sleep 0.2
  mkdir -p restart.$step; [ -n "$CONTROL" ] || ln -sfn host:$$ restart.$step/lock
  sleep 0.6; { echo $step; seq 5000; } >restart.$step/state
  rm -f restart.$step/lock; sleep 0.8
  [ $KEDGE_LAUNCH$step != 15 ] || { sh ../await 3; exit 1; }
done
M
run --watch 'restart.{step}' --start-from none --check 23895 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2 3 4 5 6 7" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
