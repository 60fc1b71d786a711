#!/bin/bash
# A program writes its state into ckptA and ckptB in turn. Each also has a file of settings that was put there before the job. The pattern names the files, and not their directory.
# Wrong: the checkpoint lacks the settings, the restore moves them aside, and the program goes on with its defaults, and ends with 0 and a wrong result.
# Right (promise 3): the result is that of a run with no crash. With CONTROL=1 there is no crash.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}/*'
cat > ../model.sh <<'M'
last=0 sum=0
[ -z "$KEDGE_RESTORED_SET" ] || read -r last sum <"$(echo ckpt?/state.$KEDGE_RESTORED_SET)"
for step in $(seq $((last + 1)) 3); do
  dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  sum=$((sum + $(cat $dir/rate || echo 1)))
  printf '%4d %4d\n' $step $sum >$dir/state.$step
  [ $KEDGE_LAUNCH$step$CONTROL != 12 ] || { : >ckptA/state.3; sh ../await 1; exit 1; }
  sleep 0.5
done
echo $sum >result
M
for dir in ckptA ckptB; do mkdir $dir; echo 3 >$dir/rate; touch -d yesterday $dir/rate; done
run --watch 'ckpt?/state.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
control || grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 9 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 9"
