#!/bin/bash
# Four diagnostics have each gained five harmless NaNs. At step 41 the main array gains two, and step 40 is pinned. A fifth diagnostic gains one,
# and only then do the main array's NaNs spread.
# Wrong: the sixth warning has released the pin of the real blow-up, and its last clean checkpoint is deleted.
# Right: step 40 is kept.
# CONTROL=1 leaves the fifth diagnostic's NaN out.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
fifth=1; ! control || fifth=0
harmless='' words=(1)
for n in 1 2 3 4; do harmless+=,5; words+=($(seq -f "%g:0$harmless" $((n * 5)) $((n * 5 + 4)))); done
words+=("40:0$harmless" $(seq -f "%g:2$harmless" 41 45) "46:2$harmless,$fifth" $(seq -f "%g:1000$harmless,$fifth" 47 50))
as_rank 0 1 first ./model "${words[@]}" || no_setup "the run"
op list
holds list "any(c['step'] == 40 for c in j)" || wrong "the NaNs came at step 41, and the store has only steps $(steps durable)"
right "step 40 is kept"
