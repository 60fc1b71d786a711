#!/bin/bash
# A coupled program renames ocean.cpt and then ice.cpt into place at each step. The ice model also writes its initial state, once, at the start.
# Wrong: Kedge pairs the files by counting each one's renames, so EVERY set is the ocean of one step with the ice of the step before. After a crash,
# the relaunch has the good ice.cpt moved aside and is given that mix.
# Right ("It never mixes versions"; promise 14): both files from one step, or a refusal that names them.
# CONTROL=1 leaves out the ice's initial write.
# Several fixed names are refused, so the program has the step in them.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch ocean.cpt --watch ice.cpt
cat > ../model.sh <<'M'
put() { echo $2 > $1.tmp; mv $1.tmp $1.$2.cpt; }
[ $KEDGE_LAUNCH = 1 ] || { echo $(cat ocean.$KEDGE_RESTORED_SET.cpt ice.$KEDGE_RESTORED_SET.cpt) > ../restored; exit 0; }
[ -n "$CONTROL" ] || put ice 0
for step in 1 2 3; do sleep 1.5; put ocean $step; sleep 0.7; put ice $step; done
sleep 1.5; sh ../await 1; exit 1
M
run --watch 'ocean.{step}.cpt' --watch 'ice.{step}.cpt' --start-from none --check 4 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
if [ ! -e ../restored ]; then
  wrong "the job was not relaunched, and ended with status $rc"
fi
read ocean ice < ../restored
[ -n "$ocean" -a "$ocean" = "$ice" ] && right "the relaunch has both files of step '$ocean'"
wrong "the crash left both files at step 3; the relaunch was given the ocean of step $ocean and the ice of step $ice"
