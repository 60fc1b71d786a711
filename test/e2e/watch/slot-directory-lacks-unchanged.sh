#!/bin/bash
# A program writes its state into the directories ckptA and ckptB in turn. Each also has a file of settings that does not change: it was put there before the job,
# or with FORM=copy the program copies it in with `cp -p` each time, or with FORM=link it makes a symbolic link to it. Kedge saves only the files whose stamps have changed.
# Wrong: the checkpoint lacks that file, the restore moves it aside, and the program goes on with its defaults, and ends with 0 and a wrong result.
# Right (B12, R10): a directory stands for all the files and links in it. With CONTROL=1 the program writes the file anew each time.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0 sum=0 rate=3 from=ckpt$KEDGE_RESTORED_SET
[ -z "$KEDGE_RESTORED_SET" ] || { read -r last sum <$from/state; rate=$(cat $from/rate || echo 1); }
for step in $(seq $((last + 1)) 8); do
  sum=$((sum + rate)) dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  mkdir -p $dir; printf '%4d %4d\n' $step $sum >$dir/state
  case ${CONTROL:+anew}$FORM in anew*) echo $rate >$dir/rate ;; copy) cp -p rate $dir ;; link) ln -sf ../rate $dir ;; esac
  sleep 0.7
  [ $KEDGE_LAUNCH$step != 16 ] || { sh ../await 5; exit 1; }
done
echo $sum >result
M
echo 3 >rate; touch -d yesterday rate
[ -n "$FORM" ] || for dir in ckptA ckptB; do mkdir $dir; cp rate $dir; done
run --watch 'ckpt{slot}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 24 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 24"
