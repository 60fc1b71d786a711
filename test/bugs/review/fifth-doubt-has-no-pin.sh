#!/bin/bash
# Four times, a program gives up three sets just before their ends, and then writes whole ones again. Its user unpins the four checkpoints, which are of no more use.
# The fifth time Kedge takes no pin, counts on the fourth, finds it gone, and takes that for the user's word. So it restarts the job from a stump, with no word.
# Right (docs/run.md): the relaunch is stopped with 70, or given a whole set. CONTROL=1 has only one earlier time.
. "$(dirname "$0")/sets-lib.sh"
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { wc -c <"r.$KEDGE_RESTORED_STEP" >../got; exit 0; }
s=0
put() { for bytes; do s=$((s + 1)); head -c $bytes /dev/urandom >r.$s; [ $s = 1 ] || sh ../await $((s - 1)) || exit 3; done; }
put 100000 100000 100000
for _ in 1 $([ -n "$CONTROL" ] || echo 2 3 4); do put 95000 95000 95000 100000; done
put 100000
for id in $("$K" list --store "$T/store" | awk '/unfinished/ { print $1 }'); do "$K" unpin --store "$T/store" "$id" || exit 3; done
put 95000 95000 95000 95000
touch ../crashed; exit 1
M
run --watch 'r.{step}' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; "$K" list --store "$T/store"
[ -e ../crashed ] || nope "the model did not come to its crash"
[ $rc = 70 ] && [ ! -e ../got ] && right "the relaunch was stopped"
[ -e ../got ] || nope "there was no relaunch"
[ "$(cat ../got)" = 100000 ] && right "the relaunch has a whole set"
wrong "the relaunch was given $(cat ../got) of 100000 bytes, and kedge run exited with $rc"
