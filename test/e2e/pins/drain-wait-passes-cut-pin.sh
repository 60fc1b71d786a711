#!/bin/bash
# A rank's pinned call for step 20 succeeds, and the job crashes before the other rank has made its own. The next run saves step 30.
# Wrong: `kedge drain --wait` exits with 0, though no call has told the job that the pin was missed.
# Right (promise 13): it fails, until the pin is given up.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
as_rank 1 2 first ./rank 10 durable "await$T/called" >"$T/other" 2>&1 & job=($!)
as_rank 0 2 first ./rank 10 durable q20 "touch$T/pinned" "await$T/called" >"$T/first" 2>&1 & job+=($!)
await test -e "$T/pinned"
stop n0 n1; touch "$T/called"; ended
agent n0 r0 B --nodes 2; agent n1 r1 B --nodes 2; up 2
play second "n0 n1" 30 durable || no_setup "the second run: $(cat "$T/second")"
! op drain --wait 2>"$T/said" || wrong "it exited with 0: $(cat "$T/said")"
grep -qF 'steps [20]' "$T/said" || wrong "it does not name the pin: $(cat "$T/said")"
op unpin --missed && op drain --wait || wrong "it still fails after the pin was given up"
