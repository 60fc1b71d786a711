#!/bin/bash
# The store has the rule of the recipe for monthly restarts. The user rolls back three months, with no --pin-newer, and the job goes on for nine more.
# Wrong: the three abandoned months are still in the store, and nothing will delete them before month 1,000.
# Right (operate.md: they "are deleted as the job goes on"): they have gone. With CONTROL=1 the store has no rule.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
control || op keep 2,100steps:1000 >/dev/null 2>&1 || no_setup "no rule"
months() { for step in $(seq "$1" 100 "$2"); do echo "$step durable"; done; }
run -- ../rank p100 durable $(months 200 400) >"$T/log" 2>&1 || no_setup "the first run: $(cat "$T/log")"
op rollback --step 100 >/dev/null 2>&1 || no_setup "no rollback"
TAG=1 run -- ../rank $(months 200 700) >>"$T/log" 2>&1 || no_setup "the second run: $(cat "$T/log")"
TAG=1 run -- ../rank $(months 800 1000) >>"$T/log" 2>&1 || no_setup "the third run: $(cat "$T/log")"
op list
left=$(ask list "*[c['step'] for c in j if c['passed_over']]")
[ -z "$left" ] || wrong "nine months and two runs after the rollback, the store still has the abandoned steps $left"
right "the abandoned checkpoints have gone"
