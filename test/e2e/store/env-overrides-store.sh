#!/bin/bash
# KEDGE_LOCAL_DIR is still set from work with a local cluster. `kedge run --store OTHER` ignores its flag without a word:
# the new job resumes from the local cluster's checkpoint, pushes that job's checkpoints out, and exits 0 with OTHER empty.
# Right (flags beat the environment): the job uses OTHER, or is refused. CONTROL=1 leaves the variable unset.
. "$(dirname "$0")/../../lib/lib.sh" pair
{ pair_up --keep-durable 2 && pair_job 100 durable 200 durable >log; } || no_setup "$(cat log)"
[ -n "$CONTROL" ] || export KEDGE_LOCAL_DIR=$T/k
new_store "$T/other"
TAG=7 timeout -k 5 110 "$K" run --store "$T/other" --ranks 2 --agent "--dir $T/disk" -- ./rank +1 durable +2 durable +3 durable
echo "exit status $?; the store that was named holds: $(ls other 2>&1)"
after=$(steps durable)
[ "$after" = "100 200" ] && right "the first job still has steps $after"
wrong "the first job had steps 100 200, and now has the second job's $after"
