#!/bin/bash
# A program logs its step, reads the steps in the slots A and B, and writes over the older one. It opens them for reading and writing, as Fortran's OPEN does by default.
# Kedge takes each of those closes for a write, and so dates the slot B by a time at which the output already has the next step.
# Wrong: after a crash the job ends with 0, and its output has a step twice. Right (P14c, R12): each step once. With CONTROL=1 it opens them only for reading.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
peek() { if [ ! -e $1 ]; then echo 0; elif [ -n "$CONTROL" ]; then cat <$1; else cat <>$1; fi; }
last=0; [ -z "$KEDGE_RESTORED_SET" ] || read -r last <restart.$KEDGE_RESTORED_SET
for step in $(seq $((last + 1)) 7); do
  echo $step >>out.txt; sleep 0.2
  a=$(peek restart.A) b=$(peek restart.B) slot=A
  [ $a -le $b ] || slot=B
  echo $step >restart.$slot; sleep 0.7
  [ $KEDGE_LAUNCH$step != 15 ] || { sh ../await 4; exit 1; }
done
M
run --watch 'restart.{slot}' --output out.txt -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2 3 4 5 6 7" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
