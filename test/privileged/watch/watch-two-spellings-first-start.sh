#!/bin/bash
# A new watched job is to go on from a spin-up's set, restart.100. --watch spells the job's directory in full, as the recipes do, and
# --output names a file in the same directory by its bare name, as they do too. Nothing fails.
# Wrong: the two spellings count as two directories, which share one start note. So the very first launch takes the input for what an
# earlier launch wrote, and moves it aside. The job starts cold, and ends with 0 and another result.
# Right ("with no checkpoint; the highest set that is there is your input"): the right result, or a refusal that leaves the input.
# CONTROL=1 spells both alike.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP state=1000
[ $step = 0 ] || read -r state <restart.$step
echo "starts at step $step"
while [ $step -lt 130 ]; do
  step=$((step + 1)) state=$((state + 1))
  echo "$step $state" >>history
  [ $((step % 10)) != 0 ] || echo $state >restart.$step
done
M
echo 5100 >restart.100
sets="$PWD/restart.{step}"
control && sets="restart.{step}"
run --watch "$sets" --start-from 100 --output 'history={step} ' -- sh ../model.sh >../log 2>&1; status=$?
cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat restart.130)" = 5130 ] && right "the job went on from its input"
[ $status != 0 ] && [ "$(cat restart.100)" = 5100 ] && right "refused, with the input in place"
wrong "status $status; the program $(grep -m1 '^starts' ../log), and its result is $(cat restart.130), not 5130"
