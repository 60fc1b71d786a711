#!/bin/bash
# Four ranks' files are of one size until particles begin to drift. Then rank 0 hands 1% of its own to rank 1 at each set, and the sum stays the same.
# The manual says that Kedge does not ask "if other files have gained what one has lost". But it counts no gain under a sixteenth, and stops the relaunch with 70.
# Right (docs/run.md): the job is relaunched from a set of the drift, as with release 0.3.0. CONTROL=1 has no drift.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { echo "$KEDGE_RESTORED_STEP" >../got; exit 0; }
for s in $(seq 10); do
  moved=0; [ $s -le 4 ] || [ -n "$CONTROL" ] || moved=$(((s - 4) * 10000))
  rank=0
  for bytes in $((1000000 - moved)) $((1000000 + moved)) 1000000 1000000; do head -c $bytes /dev/urandom >r.$s.$rank; rank=$((rank + 1)); done
  [ $s -le 2 ] || sh ../await $((s - 2)) || exit 3
done
touch ../crashed; exit 1
M
run --watch 'r.{step}.*' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ -e ../crashed ] || no_setup "the model did not come to its crash"
[ $rc = 0 ] && [ "$(cat ../got)" -gt 4 ] && right "the relaunch got set $(cat ../got)"
wrong "the job ended with $rc, though each of its sets is whole"
