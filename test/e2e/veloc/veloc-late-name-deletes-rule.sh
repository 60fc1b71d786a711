#!/bin/bash
# A VeloC program writes "ocean" with the step for its version, up to 500. It then writes "result", version 1. The rule is 2,100steps:3.
# Wrong: step 1 is taken for a new period, and the checkpoint of step 300 is deleted, with no event.
# Right (promise 8; veloc-scr.md: "A rule in steps goes by each name's own versions"): 300, 400 and 500 stay. CONTROL=1 does not write "result".
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_names.c
cluster up --nodes 2 --racks 2 --plain-store --keep-durable 2,100steps:3
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
calls=(ocean:{50..500..50}); control || calls+=(result:1)
ranks 1 "$T/model" "${calls[@]}" || no_setup "the job failed"
sleep 1
kept=$(on kedge list --json | python3 -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin)])")
[[ " $kept " = *" 300 "* ]] || wrong "the rule names 300, 400 and 500, and the store has $kept"
right "it keeps $kept"
