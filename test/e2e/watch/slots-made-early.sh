#!/bin/bash
# A script makes the directories ckptA/data and ckptB/data before its program starts, which writes one set into each, and exits.
# Kedge dates a rank's first set in each slot from that mkdir, and so finds that the output grew meanwhile.
# Wrong: neither set is saved, and the status is 70. Right (R2): status 0. With CONTROL=1 each directory is made just before its set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ -n "$CONTROL" ] || mkdir -p ckptA/data ckptB/data
for slot in A B; do
  for i in 1 2 3; do sleep 0.2; echo $slot$i >>out.txt; done; sleep 0.2
  mkdir -p ckpt$slot/data; seq 5000 >ckpt$slot/data/state.$KEDGE_RANK
done
M
run --watch 'ckpt{slot}/data/state.{rank}' --output out.txt -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -e ckptB/data/state.0 ] || no_setup "the program did not finish"
[ $rc = 0 ] && right "the job finished"
wrong "status $rc, though each set is whole"
