#!/bin/bash
# After each set, a program writes a pointer that names it and the one before, such as "restart.31 restart.30". Step 31 ends a month, so its set follows that of step 30 at once.
# The watcher never reads the pointer of step 30, and saves that set with the pointer of step 31, which mentions it.
# Wrong: after a crash the set 31 is moved aside, every launch looks for it, and the job is given up. The checkpoint itself holds the wrong pointer.
# Right (R9, R10): the pointer names the restored set. With CONTROL=1 a second passes between the two sets.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
file=none last=0
[ ! -e latest ] || { read -r file _ <latest; read -r last <$file || exit 3; }
for ((step = last + 1; step <= 40; step++)); do
  ((step % 10 == 0 || step == 31)) || continue
  echo $step >restart.$step; echo "restart.$step $file" >latest; file=restart.$step
  [ $step = 30 ] && [ -z "$CONTROL" ] || sleep 1
  [ $KEDGE_LAUNCH$step != 131 ] || { sh ../await 30; exit 1; }
done
M
run --watch 'restart.{step}' --watch latest -- bash ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ -e restart.40 ] && right "the job went on"
wrong "status $rc, and the pointer came back as: $(cat latest)"
