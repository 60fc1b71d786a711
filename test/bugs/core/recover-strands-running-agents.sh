#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store loses its log while the job runs in its second allocation. The job goes on saving, and the operator runs `kedge recover`, as the manual says.
# Wrong: the rebuilt log begins at entry 1. It fences the running cluster, whose agents then refuse it because it "went back", and never form another.
# The job saves nothing more, and `recover` has succeeded with "no agents are running, and the store is ready for them".
# Right (promises.md: "The agents delete nothing, and wait for you to run `kedge recover`"): the agents go on from the new log.
# With CONTROL=1 the log is not lost.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
quiet() { local before; before=$(ls "$store/log"); sleep 2; [ "$before" = "$(ls "$store/log")" ]; }
for n in a b c; do agent $n r$n A --nodes 3; done; up 3
run earlier "a b" 10 durable || nope "the earlier run: $(cat "$d/earlier")"
stop a b c; for n in a b c; do agent $n r$n B --nodes 3; done; up 3
launch first "a b" 20 durable "await$d/on" 30 "await$d/go" 40 durable
within 30 said first "durable step 20" || nope "the run: $(cat "$d/first")"
within 30 quiet || nope "the log does not come to rest"
[ -n "$CONTROL" ] || rm -r "$store/log" || nope "the log stays"
touch "$d/on"; within 30 said first "saved step 30" || nope "the run: $(cat "$d/first")"
op recover || nope "recover"
touch "$d/go"
within 35 said first "durable step 40" || { grep -h ERROR "$d"/[abc].log | tail -n 1; echo "the agents are up, and step 40 is not saved"; exit 1; }
