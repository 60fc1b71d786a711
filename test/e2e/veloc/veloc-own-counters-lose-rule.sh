#!/bin/bash
# A VeloC program writes "ocean" with the step for its version, and "ice" with a count of its calls. The rule is 2,100steps:4.
# Wrong: a checkpoint's step is its own name's version, so the steps rise and fall, and Catalog.firsts takes every fall and rise for a new
# period. The term's four places go to the last few calls, and the checkpoints of steps 200, 300 and 400 are deleted, with no event.
# Right (promise 8; operate.md: "one at each of the last five multiples of 1,000 steps"): the store has them. CONTROL=1: only "ocean" is written.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_rounds.c
cluster up --nodes 2 --racks 2 --plain-store --keep-durable 2,100steps:4
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
how=own; control && how=one
ranks 1 "$T/model" 480 $how || no_setup "the job failed"
on kedge list
lacks=$(on kedge list --json | python3 -c "
import json,sys
have={c['step'] for c in json.load(sys.stdin) if c['state']=='durable'}
print(*[s for s in (200,300,400) if s not in have and s//20 not in have])")
[ -z "$lacks" ] || wrong "the rule names steps $lacks, and they were deleted"
right "the store has what the rule names"
