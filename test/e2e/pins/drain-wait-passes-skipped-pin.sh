#!/bin/bash
# The pin of step 20 is skipped, since the other rank gives another step. The next run saves step 30.
# Wrong: `kedge drain --wait` and `kedge clean` only warn, and exit with 0.
# Right (promise 13): both fail, until the pin is given up.
. "$(dirname "$0")/../../lib/lib.sh" agents
export WAIT=60
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
as_rank 1 2 first ./rank 10 durable r21 "await$T/told" >"$T/other" 2>&1 & job=($!)
as_rank 0 2 first ./rank 10 durable w20 >"$T/first" 2>&1
touch "$T/told"; ended
within 120 holds status "any(not m.get('owed') for m in j.get('missed_pins') or [])" || no_setup "no pin was skipped: $(cat "$T/first")"
play second "n0 n1" 30 durable || no_setup "the second run: $(cat "$T/second")"
! op drain --wait 2>"$T/said" || wrong "drain --wait exited with 0: $(cat "$T/said")"
! op clean 2>>"$T/said" || wrong "clean exited with 0: $(cat "$T/said")"
[ "$(grep -c 'lacks the pins' "$T/said")" = 2 ] || wrong "they do not both name the pin: $(cat "$T/said")"
op unpin --missed && op drain --wait && op clean || wrong "one still fails after the pin was given up"
