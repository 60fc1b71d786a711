#!/bin/bash
# A job on two ranks continues a spin-up that had three, and so left rpointer.0 to rpointer.2. Its script starts from the oldest step that a pointer names, which all ranks have.
# rpointer.2 is never written again, so it is saved with each set, and stays at a restore.
# Wrong: after a crash the program goes back to the spin-up's step, and Kedge ends the job, or the output has steps twice. Right (R4, R9): it resumes from the checkpoint. With CONTROL=1 there is no rpointer.2.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
step=$(cat rpointer.* | sed 's/restart.//' | sort -n | head -1); first=$((step + 1))
echo "the model starts at step $step"; sum=$(cat restart.$step) || exit 3
while [ $step -lt 15 ]; do
  step=$((step + 1)) sum=$((sum + 1))
  echo $step >>diag; echo $sum >restart.$step
  for rank in 0 1; do echo restart.$step >rpointer.$rank; done
  [ $KEDGE_LAUNCH$step != 113 ] || { sh ../await 12; exit 1; }
  sleep 1.5 # a version of a pointer counts once it has stood for a moment
done
M
echo 100 >restart.10; for rank in 0 1 $([ -n "$CONTROL" ] || echo 2); do echo restart.10 >rpointer.$rank; done; touch -d yesterday ./*
run --watch 'restart.{step}' --watch 'rpointer.*' --output diag -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(echo $(cat diag))" = "11 12 13 14 15" ] && right "it is exact"
wrong "status $rc, and the output is" $(cat diag)
