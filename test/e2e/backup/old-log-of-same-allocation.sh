#!/bin/bash
# Step 10 is durable. A run saves step 20, which a slow store begins to drain, and the store's log is copied. On the same agents, a later run saves steps 30 and 40,
# whose drains have not begun when the agents die. The log is replaced by the copy, and the operator runs `kedge recover`. No node has lost anything.
# Wrong: steps 30 and 40 are taken for work from after a backup. The job resumes from step 20, though step 40 is pinned.
# Right (promise 4): the restore asks which is wanted, and the job then resumes from step 40. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r "$1" "$2" >/dev/null; }
begun() { [ -n "$(find "$S/checkpoints" -name "$1-*")" ]; }
start A; play zeroth "a b" 10 durable || no_setup "the first run: $(cat "$T/zeroth")"
stop a b
start B --drain-rate 10KB/s
play first "a b" 20 || no_setup "the second run: $(cat "$T/first")"
within 120 begun "$(saved_id first 20)" || no_setup "step 20 does not drain"
within 120 settled "$S/log" "$T/log" || no_setup "no copy of the log"
play second "a b" 30 40 || no_setup "the third run: $(cat "$T/second")"
stop a b
! begun "$(saved_id second 30)" && ! begun "$(saved_id second 40)" || no_setup "the later run has begun a drain"
! diff -r "$S/log" "$T/log" >/dev/null || no_setup "the copy is not older than the log"
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
op recover || no_setup "recover"
start C
if ! control; then
  ! play unasked "a b" || wrong "the job resumed from step $(restored unasked), unasked"
  grep -q "kedge rollback $(saved_id second 40)" "$T/unasked" || wrong "the refusal does not name the way on: $(cat "$T/unasked")"
  choose 40
fi
play third "a b" || no_setup "the last run: $(cat "$T/third")"
op list
[ "$(restored third)" = 40 ] || wrong "the job resumed from step $(restored third), and not from 40"
