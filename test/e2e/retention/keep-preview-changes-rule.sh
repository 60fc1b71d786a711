#!/bin/bash
# `kedge keep --help`: "Without --yes, it names the checkpoints that it would delete, and changes nothing." An operator previews
# the rule 2 so, early in a job whose rule is 2,100steps:5. The rule is replaced, and the next allocation deletes step 100.
# Right (the help, and the changelog's "Shorten it with `kedge keep RULE --yes`"): step 100 stays. CONTROL=1 leaves out the preview.
. "$(dirname "$0")/../../lib/lib.sh" pair
{ pair_up --keep-durable 2,100steps:5 && pair_job 100 durable 110 durable >log && pair_down; } || no_setup "$(cat log)"
[ -n "$CONTROL" ] || op keep 2
{ pair_up && pair_job 120 durable 130 durable 140 durable >log; } || no_setup "$(cat log)"
op keep; after=$(steps durable)
[[ " $after " = *" 100 "* ]] && right "the store has steps $after"
wrong "the rule was shortened without --yes, and the store has only steps $after"
