#!/bin/bash
# A set is written in the background under a temporary name, and published with ln. The model meanwhile appends a step to its output.
# Kedge takes the link for the whole writing of the set, so after a crash the job exits with 0 and has that step twice.
# Right (promise 14): each step once, or the sets are refused. With CONTROL=1 the model waits for the set, which must then be saved.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
publish() { [ ! -e set.tmp ] || { echo end >> set.tmp; ln set.tmp restart.$begun; rm set.tmp; sleep 0.2; }; }
step=$KEDGE_RESTORED_STEP; rm -f set.tmp
while [ $step -lt 10 ]; do
  step=$((step + 1)); sleep 0.2; echo $step >> out.txt; sleep 0.2
  publish
  if [ $KEDGE_LAUNCH$step = 18 ]; then
    : >restart.8; sh ../await 4
    exit 1
  fi
  [ $((step % 2)) = 1 ] || { begun=$step; echo "state $step" > set.tmp; }
  [ -z "$CONTROL" ] || publish
done
publish
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(xargs < out.txt)" = "$(seq 10 | xargs)" ] || wrong "exit $rc, and out.txt has $(xargs < out.txt)"
[ -n "$CONTROL" ] && grep -q 'it grew while' ../log && wrong "a set that the model waited for was refused"
right "each step once"
