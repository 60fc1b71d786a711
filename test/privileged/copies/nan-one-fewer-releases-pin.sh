#!/bin/bash
# Two harmless warnings stand. At step 21 half of another array turns to NaNs, so step 20 is pinned. At step 22 it has one NaN fewer, and from step 23 nothing else.
# Wrong: a fall from 500 to 499 counts as "the NaNs went away". The pin moves to the ruined step 22, and step 20 is deleted.
# Right (retention.md: a newer pin replaces only one whose NaNs went away or added little): step 20 is kept. With CONTROL=1 the count stays at 500.
. "$(dirname "$0")/../../lib/lib.sh" agents
build masks.c
agent n0 r0 A; agent n1 r1 A; up 2
next=499; ! control || next=500
as_rank 0 1 first ./model 1 {2..6}:1 {7..20}:1,1 21:1,1,500 "22:1,1,$next" {23..32}:1,1,1000 || no_setup "the run"
op list
holds list "any(c['step'] == 20 for c in j)" || wrong "array c blew up at step 21, and the store has only steps $(steps durable)"
right "step 20 is kept"
