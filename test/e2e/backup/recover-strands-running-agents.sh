#!/bin/bash
# The store loses its log while the job runs in its second allocation. The job goes on saving, and the operator runs `kedge recover`, as the manual says.
# Wrong: the rebuilt log begins at entry 1. It fences the running cluster, whose agents then refuse it because it "went back", and never form another.
# The job saves nothing more, and `recover` has succeeded with "no agents are running, and the store is ready for them".
# Right (store.md: "The agents delete nothing, and wait for you to run `kedge recover`"): the agents go on from the new log.
# With CONTROL=1 the log is not lost.
. "$(dirname "$0")/../../lib/lib.sh" agents
quiet() { local before; before=$(ls "$S/log"); sleep 2; [ "$before" = "$(ls "$S/log")" ]; }
for n in a b c; do agent $n r$n A --nodes 3; done; up 3
play earlier "a b" 10 durable || no_setup "the earlier run: $(cat "$T/earlier")"
stop a b c; for n in a b c; do agent $n r$n B --nodes 3; done; up 3
launch first "a b" 20 durable "await$T/on" 30 "await$T/go" 40 durable
within 120 said first "durable step 20" || no_setup "the run: $(cat "$T/first")"
within 120 quiet || no_setup "the log does not come to rest"
[ -n "$CONTROL" ] || rm -r "$S/log" || no_setup "the log stays"
touch "$T/on"; within 120 said first "saved step 30" || no_setup "the run: $(cat "$T/first")"
op recover || no_setup "recover"
touch "$T/go"
within 120 said first "durable step 40" || { grep -h ERROR "$T"/[abc].log | tail -n 1; wrong "the agents are up, and step 40 is not saved"; }
