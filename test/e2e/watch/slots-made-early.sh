#!/bin/bash
# A script makes the directories ckptA/data and ckptB/data before its program starts, which writes one set into each, and exits.
# Kedge dates a rank's first set in each slot from that mkdir, and so finds that the output grew meanwhile.
# Wrong: neither set is saved, and the status is 70. Right: status 0. With CONTROL=1 each directory is made just before its set.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}/data/state.{rank}'
cat > ../model.sh <<'M'
[ -n "$CONTROL" ] || mkdir -p ckpt1/data ckpt2/data
for step in 1 2; do
  for i in 1 2 3; do sleep 0.2; echo $step $i >>out.txt; done; sleep 0.2
  mkdir -p ckpt$step/data; seq 5000 >ckpt$step/data/state.$KEDGE_RANK
done
M
run --watch 'ckpt{step}/data/state.{rank}' --start-from none --check 23893 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -e ckpt2/data/state.0 ] || no_setup "the program did not finish"
[ $rc = 0 ] && right "the job finished"
wrong "status $rc, though each set is whole"
