#!/bin/bash
# As veloc-crash-before-slow-name, but the program also writes a history, which it never reads and so never asks for. Every launch was refused.
# Right (promise 12): the job goes on, and step 30 is pinned. A run that asks for none of the saved names is still refused.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
rounds=(); for step in 10 20 30; do rounds+=("save:ocean:$step" "write:history:$step"); done
ranks 2 ./model "${rounds[@]}" crash >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model test:ice "${rounds[@]}" >log 2>&1
grep -q 'has not restarted from ocean' log || wrong "a run that had not looked at the saved work was not refused: $(cat log)"
ranks 2 ./model test:ocean test:ice "${rounds[@]}" save:{ocean,ice}:60 >log 2>&1 || wrong "the run that began again failed: $(grep ^kedge log)"
"$K" list --store "$S" | tee list
[ "$(awk '/pinned/ {print $2}' list)" = 30 ] || wrong "step 30 is not the one pin"
right "the job went on"
