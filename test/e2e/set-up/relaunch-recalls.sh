#!/bin/bash
# A job's set-up is computed once. A rank crashes, and then a node is lost. Its input has changed meanwhile, which shows any rank that computes.
# Right: all ranks of both relaunches recall what the first had, the spare's too, and the result is that of an unbroken run.
. "$(dirname "$0")/../../lib/lib.sh" set-up
export KEDGE_INPUT=one

unbroken() { begin unbroken; launch "$T/model"; finish; all 1 "computed 1"; cluster down; }
broken() {
  begin broken
  launch sh -c 'HOLD=$((KEDGE_LAUNCH + 1)) exec $T/model'
  held 1; spread 1; echo 2 >input
  touch crash; held 2; all 2 "recalled 1"
  local before; before=$(spread_count)
  cluster kill node1; held 3; all 3 "recalled 1"
  # The lost node had its partner's copies too.
  spread $((before + 1))
  finish
  ! grep -rlaF -e 'rank 0 of 6' "$S" || wrong "a set-up has reached the store"
  # The job has ended, so the next `kedge run` computes.
  mv log log.broken
  "$K" run --dir "$C" --ranks 6 -- sh -c 'HOLD=$((KEDGE_LAUNCH + 1)) exec $T/model' >log 2>&1 || wrong "the next job fails: $(cat log)"
  all 1 "computed 2"
  cluster down
}
episodes unbroken broken
diff <(grep '^sum' "$T/unbroken/log" | sort) <(grep '^sum' "$T/broken/log.broken" | sort) || wrong "the results differ"
right "the set-up was computed once"
