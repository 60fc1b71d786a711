#!/bin/bash
# A program writes two sets in one tick of the file system's clock, into ckptB and then ckptA, and one listing finds both. Kedge orders equal times by name, so it takes A for the earlier.
# To make that certain, the model pauses its own watcher meanwhile, and gives both files one time. Two `echo`s in a row do the same by chance, in most runs.
# Wrong: A is taken as proven, and is saved while it is half written. The job crashes, and resumes from that. With FORM=exit, it ends with 0, its last checkpoint is the older set, and the next run loses a step.
# Right (promises 3 and 14): the result is exact. With CONTROL=1, A keeps its later time.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}'
cat > ../model.sh <<'M'
a=0 b=0; [ -z "$KEDGE_RESTORED_SET" ] || { read -r a b <ckpt$KEDGE_RESTORED_SET/state; echo "resumed at step $KEDGE_RESTORED_STEP with $a $b"; }
mkdir -p ckpt2 ckpt1
if mkdir ../once 2>/dev/null; then
  watcher=$(for p in $(pgrep -f 'kedge watcher'); do [ "$(readlink /proc/$p/cwd)" != "$PWD" ] || echo $p; done)
  kill -STOP $watcher || exit 9
  for p in $watcher; do while grep -h '^State' /proc/$p/task/*/status | grep -qv stopped; do sleep 0.05; done; done
  echo 1 1 >ckpt1/state; sleep 0.05
  if [ -n "$FORM" ]; then echo 2 2; else echo 2 1; fi >ckpt2/state # the second field is written later, in place
  [ -n "$CONTROL" ] || touch -r ckpt1/state ckpt2/state
  kill -CONT $watcher; : >../paused
  [ -z "$FORM" ] || exit 0
  mkdir ckpt3; : >ckpt3/state; sh ../await 1; exit 1
fi
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 4); do
  a=$((a + 1)) b=$((b + 1)); mkdir -p ckpt$step; echo $a $b >ckpt$step/state; sleep 1
done
echo $a $b >result
M
[ -z "$FORM" ] || run --watch 'ckpt{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1
run --watch 'ckpt{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >>../log 2>&1; rc=$?; cat ../log
[ -e ../paused ] || no_setup "the watcher was not found"
[ $rc = 0 ] && [ "$(cat result)" = "4 4" ] && right "status $rc, and no wrong result"
wrong "status $rc, and the result is $(cat result), not 4 4"
