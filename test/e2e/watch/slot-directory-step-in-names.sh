#!/bin/bash
# A program empties ckptA and ckptB in turn, and writes two files there: `info`, and its state, which has the step in its name. Kedge counts each name's turns by itself,
# so it gives each new name to the oldest open set of that slot, and the later sets have only `info`.
# Wrong: such a set is saved with no state, no warning and no pin. The restore moves the state aside, and the job can never go on.
# Right: a directory stands for all the files in it. With CONTROL=1 the state has a fixed name.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}'
cat > ../model.sh <<'M'
last=0; [ -z "$KEDGE_RESTORED_SET" ] || last=$(cat ckpt$KEDGE_RESTORED_SET/state*) || exit 3
for step in $(seq $((last + 1)) 8); do
  dir=ckpt$step
  name=state.$step; [ -z "$CONTROL" ] || name=state
  rm -rf $dir; mkdir $dir; echo $step >$dir/info; echo $step >$dir/$name
  sleep 0.7
  [ $KEDGE_LAUNCH$step != 16 ] || { sh ../await 4; exit 1; }
done
M
run --watch 'ckpt{step}' --start-from none --check 4 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && right "the job went on"
wrong "status $rc, and the restored set has only: $(cd ckpt5 && echo *)"
