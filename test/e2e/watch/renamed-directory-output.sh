#!/bin/bash
# A script makes an empty RESTART, runs the model, which fills it at its end, and renames it to set.STEP. Kedge takes the making of
# the directory for the beginning of the set, finds that the output grew since, and saves nothing. Release 0.3.0 saved these sets.
# Right: the output does not grow while any file of a set is written, so the job resumes and has each step once.
# CONTROL=1 makes the directory just before its file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
while [ $step -lt 5 ]; do
  step=$((step + 1))
  [ -n "$CONTROL" ] || mkdir -p RESTART
  sleep 0.3; echo $step >> out.txt; sleep 0.3
  [ $KEDGE_LAUNCH$step = 14 ] && exit 1
  mkdir -p RESTART; echo "state $step" > RESTART/ocean; mv RESTART set.$step
done
M
run --watch 'set.{step}' --start-from none --check 8 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(xargs < out.txt)" = "1 2 3 4 5" ] && right "each step once"
wrong "exit $rc, and out.txt has $(xargs < out.txt)"
