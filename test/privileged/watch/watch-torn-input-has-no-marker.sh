#!/bin/bash
# A campaign moves to Kedge. Its last run was killed at its time limit, in the middle of set 30, which so has no marker and fails its check.
# Set 20 is whole. The job is given both --done and --check, and is told to start from set 30.
# Wrong: neither is asked at the first start. Kedge tells the program to resume from the torn set, and the job ends with 0 and a wrong result.
# Right (promise 14): the job is refused, and goes on from set 20 as the refusal says. CONTROL=1 has no torn set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP state=$(cat restart.$KEDGE_RESTORED_STEP)
while [ $step -lt 50 ]; do
  step=$((step + 10)) state=$((state + 10))
  echo $state >restart.$step; touch done.$step
done
M
echo 5020 >restart.20; touch done.20
control || printf 50 >restart.30
job() { run --watch 'restart.{step}' --start-from "$1" --done 'done.{step}' --check 'test "$(wc -l <"$1")" = 1' -- sh ../model.sh >../log 2>&1; status=$?; cat ../log; }
job "$(control && echo 20 || echo 30)"
[ $status = 0 ] || [ -e restart.40 ] || ! grep -q 'give --start-from 20' ../log || job 20
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat restart.50)" = 5050 ] && right "the job went on from the whole set"
wrong "status $status, and the result is $(cat restart.50), not 5050"
