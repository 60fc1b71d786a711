#!/bin/bash
# A coupled program renames the ocean's file and then the ice's. The two take about as long, so now the pause between them is the longer, now the one after.
# Kedge pins a checkpoint at each change, with no limit, and goes on doing so after its user has vouched for the pairs as the log says.
# Right (promise 8; the "once" of docs/run.md): no more than one pin follows the user's word. CONTROL=1: the pause between the files is always the longer.
. "$(dirname "$0")/sets-lib.sh"
cat > ../model.sh <<'M'
put() { echo $2 >new; mv new $1; }
s=0
round() { s=$((s + 1)); put ocean $s; sleep $1; put ice $s; sleep $2; }
for cycle in 1 2 3 4; do
  round 0.8 0.5; round 0.8 0.5
  for _ in 1 2; do if [ -n "$CONTROL" ]; then round 0.8 0.5; else round 0.2 1.7; fi; done
  [ $cycle != 1 ] || "$K" pin --store "$T/store" "$("$K" list --store "$T/store" | awk '$1 ~ /^[0-9]+$/ { id = $1 } END { print id }')" --note paired || exit 3
done
M
run --max-failures 1 --watch ocean --watch ice -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 0 ] || nope "status $rc"
pins=$("$K" list --store "$T/store" | grep -c 'may not belong')
[ "$pins" -le 1 ] && right "Kedge took $pins pins"
wrong "Kedge took $pins pins in 16 sets, although its user had vouched for the pairs"
