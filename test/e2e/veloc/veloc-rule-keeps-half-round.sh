#!/bin/bash
# A VeloC program writes "ocean" and then "ice" with the step for their version, and restarts from the newest version that both have,
# as veloc-scr.md provides for. The rule is 2,100steps:4. At step 480 the operator goes back to the rule's checkpoint of step 200.
# Wrong: a term keeps the FIRST checkpoint of each period, which is always the middle of a round, "ocean 200 (with ice 180)". The ends of the
# rounds on both sides are deleted. No version that both names have is left there, so none of the rule's checkpoints can be restarted from.
# Right (promise 8; operate.md "What is kept" and "Going back"): the job resumes from step 200 (or 180). CONTROL=1: only "ocean" is written.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_rounds.c
cluster up --nodes 2 --racks 2 --plain-store --keep-durable 2,100steps:4
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
how=shared; control && how=one
ranks 1 "$T/model" 480 $how || no_setup "the job failed"
on kedge list
on kedge rollback --step 200 || no_setup "no rollback"
ranks 1 "$T/model" 220 $how 2>&1 | tee said
grep -qE "resumed from step (180|200)$" said || wrong "the job cannot resume from the checkpoint that the rule kept for step 200"
right "it resumed"
