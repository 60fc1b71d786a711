#!/bin/bash
# Each set is a directory, and --watch names the files in it. With no checkpoint, the job's script links the spin-up's directory in from
# the user's archive, as the recipes' scripts link their input. The job has --prune, and nothing fails.
# Wrong: --prune follows the link, and deletes the spin-up's files in the archive, which the job never wrote and no checkpoint holds.
# Right (promise 8): the archive keeps its files. CONTROL=1 leaves out --prune.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir -p ../archive/spin-up
echo 5100 | tee ../archive/spin-up/ocean.rst >../archive/spin-up/ice.rst
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
[ $step != 0 ] || { step=100; ln -sfn "$T/archive/spin-up" day100; }
read -r state <day$step/ocean.rst
while [ $step -lt 130 ]; do
  step=$((step + 10)) state=$((state + 10))
  mkdir day$step; echo $state | tee day$step/ocean.rst >day$step/ice.rst
done
M
prune=--prune
control && prune=
run --watch 'day{step}/*.rst' --start-from none --check 10 $prune -- sh -e ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
left=$(ls ../archive/spin-up | paste -sd' ')
[ "$left" = "ice.rst ocean.rst" ] && right "status $status, and the archive has its files"
wrong "status $status; the archive's spin-up now has the files '$left', and the store has only the steps $(steps durable)"
