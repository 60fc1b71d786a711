#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Step 10 is durable. A run saves step 20, which a slow store begins to drain, and the store's log is copied. On the same agents, a later run saves steps 30 and 40,
# whose drains have not begun when the agents die. The log is replaced by the copy, and the operator runs `kedge recover`. No node has lost anything.
# Wrong: steps 30 and 40 are taken for work from after a backup. The job resumes from step 20, though step 40 is pinned.
# Right (promise 4): it resumes from step 40. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r "$1" "$2" >/dev/null; }
begun() { [ -n "$(find "$store/checkpoints" -name "$1-*")" ]; }
start A; run zeroth "a b" 10 durable || nope "the first run: $(cat "$d/zeroth")"
stop a b
start B --drain-rate 10KB/s
run first "a b" 20 || nope "the second run: $(cat "$d/first")"
within 30 begun "$(id_of first 20)" || nope "step 20 does not drain"
within 30 settled "$store/log" "$d/log" || nope "no copy of the log"
run second "a b" 30 40 || nope "the third run: $(cat "$d/second")"
stop a b
! begun "$(id_of second 30)" && ! begun "$(id_of second 40)" || nope "the later run has begun a drain"
! diff -r "$store/log" "$d/log" >/dev/null || nope "the copy is not older than the log"
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
op recover || nope "recover"
start C
run third "a b" || nope "the last run: $(cat "$d/third")"
op list
[ "$(restored third)" = 40 ] || { echo "the job resumed from step $(restored third), and not from 40"; exit 1; }
