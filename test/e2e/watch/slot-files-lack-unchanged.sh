#!/bin/bash
# A program writes its state into ckptA and ckptB in turn. Each also has a file of settings that was put there before the job. The pattern names the files, and not their directory.
# Wrong: the checkpoint lacks the settings, the restore moves them aside, and the program goes on with its defaults, and ends with 0 and a wrong result.
# Right (promise 3, R10): the result is that of a run with no crash. With CONTROL=1 the pattern names the directory.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0 sum=0
[ -z "$KEDGE_RESTORED_SET" ] || read -r last sum <ckpt$KEDGE_RESTORED_SET/state
for step in $(seq $((last + 1)) 3); do
  dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  sum=$((sum + $(cat $dir/rate || echo 1)))
  printf '%4d %4d\n' $step $sum >$dir/state
  [ $KEDGE_LAUNCH$step != 12 ] || { sh ../await 1; exit 1; }
  sleep 0.5
done
echo $sum >result
M
for dir in ckptA ckptB; do mkdir $dir; echo 3 >$dir/rate; touch -d yesterday $dir/rate; done
pattern='ckpt{slot}'; [ -n "$CONTROL" ] || pattern+='/*'
run --watch "$pattern" -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 9 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 9"
