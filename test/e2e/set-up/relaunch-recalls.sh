#!/bin/bash
# A job's set-up is computed once. A rank crashes, and then a node is lost. Its input has changed meanwhile, which shows any rank that computes.
# Right: all ranks of both relaunches recall what the first had, the spare's too, and the result is that of an unbroken run.
. "$(dirname "$0")/../../lib/lib.sh" set-up
export KEDGE_INPUT=one

# holders: prints each rank, and how many agents have its memo. Each is in a rack of its own.
holders() {
  local agent
  for agent in $(pgrep -f "agent.*$C/node"); do
    find "/proc/$agent/fd" -lname '*kedge-memo*' -exec grep -ahom1 '^rank . of 6' {} + 2>/dev/null | sort -u
  done | awk '{ n[$2]++ } END { for (rank in n) print rank, n[rank] }'
}
has_two_copies() { [ "$(holders | grep -c ' [2-9]$')" = 6 ]; }

unbroken() { begin unbroken; launch "$T/model"; finish; all 1 "computed 1"; cluster down; }
broken() {
  begin broken
  launch sh -c 'HOLD=$((KEDGE_LAUNCH + 1)) exec $T/model'
  held 1; spread 1; echo 2 >input
  touch crash; held 2; all 2 "recalled 1"
  cluster kill node1; held 3; all 3 "recalled 1"
  # The lost node had its partner's copies too.
  within 110 has_two_copies || wrong "the memos are not mended; each line is a rank and its holders: $(holders)"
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
