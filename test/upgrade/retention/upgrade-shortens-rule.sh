#!/bin/bash
# OLD is release 0.1.0. Its job ran with --keep-durable 4, and one of the last four is also pinned. The new agents start
# with no flag, since "the store remembers --keep-durable". They work out a rule of 2, and delete step 200 at once, before
# the job has run. With no pin they work out 4. (--keep-durable 3 with no pin is cut to 2 as well.)
# Right (promise 8: "Only `kedge keep` can shorten the rule"; the changelog: stores of 0.1.0 "open unchanged"): all four stay.
# CONTROL=1 leaves out the pin.
. "$(dirname "$0")/../../lib/lib.sh" pair
NEW=$K; K=${OLD:?}/bin/kedge
P=$OLD build_rank
first=p100; [ -z "$CONTROL" ] || first=100
pair_up --keep-durable 4 && pair_job $first durable 200 durable 300 durable 400 durable >log || no_setup "$(cat log)"
before=$(steps durable); pair_down
K=$NEW; pair_up || no_setup "the new agents do not start"
sleep 4; op list; op keep
[ "$(steps durable)" = "$before" ] && right "the store still has steps $before"
wrong "the store had steps $before, and has steps $(steps durable) after the new agents started"
