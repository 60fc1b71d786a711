#!/bin/bash
# A program keeps a small file `busy` in its newest set's directory, and removes it just before it begins the next set, or exits. Nothing fails.
# Kedge saves that file with every set but the last, where it takes it for a marker. It then refuses the last set, since that lacks a file.
# Wrong: status 70, and the job's result is not saved. Right: status 0. With CONTROL=1 the program makes no such file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 6); do
  mkdir restart.$step; [ -n "$CONTROL" ] || echo $$ >restart.$step/busy
  seq 5000 >restart.$step/state; sleep 0.8
  rm -f restart.$step/busy
done
M
run --watch 'restart.{step}' --start-from none --check 23893 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -e restart.6/state ] || no_setup "the program did not finish"
[ $rc = 0 ] && right "the job finished"
wrong "status $rc, though each set is whole"
