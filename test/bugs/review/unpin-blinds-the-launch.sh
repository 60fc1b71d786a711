#!/bin/bash
# A program's sets shrink by a twentieth for good. Its user unpins while the job runs, as the log and the manual say. Later, it gives three sets in a row up
# just before their ends. The first doubt still stands in the launch, so Kedge pins nothing, says nothing of the third, and restarts the job from it.
# Right (docs/run.md): the checkpoint before is pinned, and the relaunch is stopped with 70 or given a whole set. CONTROL=1 leaves out the first shrinking.
. "$(dirname "$0")/sets-lib.sh"
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { wc -c <"r.$KEDGE_RESTORED_STEP" >../got; exit 0; }
for s in $(seq 19); do
  bytes=950000; [ $s -gt 3 ] || [ -n "$CONTROL" ] || bytes=1000000; [ $s -lt 16 ] || bytes=850000
  head -c $bytes /dev/urandom >r.$s
  [ $s = 1 ] || sh ../await $((s - 1)) || exit 3
  if [ $s = 9 ] && [ -z "$CONTROL" ]; then
    "$K" unpin --store "$T/store" "$("$K" list --store "$T/store" | awk '$2 == 3 { print $1 }')" || exit 3
  fi
done
touch ../crashed; exit 1
M
run --watch 'r.{step}' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; "$K" list --store "$T/store"
[ -e ../crashed ] || nope "the model did not come to its crash"
[ $rc = 70 ] && [ ! -e ../got ] && right "the relaunch was stopped"
[ -e ../got ] || nope "there was no relaunch"
[ "$(cat ../got)" = 950000 ] && right "the relaunch has a whole set"
wrong "the relaunch was given $(cat ../got) of 950000 bytes, and kedge run exited with $rc"
