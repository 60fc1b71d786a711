#!/bin/bash
# A job is warned of its limit while keepers stand by, and its store takes almost nothing. The next job starts with no flag.
# Right (docs/reference/keeper-job.md): the large job leaves with nothing durable, and the next one reads the keepers.
# The second keepers drain, and leave by themselves. A third job then resumes from the store.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a "${no_drain[@]}"
save_up_to a 2
keepers k "${no_drain[@]}"
says a 'keepers of .* stand by'
save_up_to a 3
! said a stopping || wrong "keepers that stand by have stopped the job: $(logs)"
kill -USR1 "$a"
ends a 75
says a 'Its checkpoints are with the keepers'
rm -r "$T"/hosts/a?
holds status "[c['state'] for c in j['checkpoints']] == ['saved', 'saved']" || wrong "the keepers lack a kept checkpoint: $("$K" list --store "$S")"

large b "${no_drain[@]}"
says b 'from step 4'
ends k 0
keepers l --take-over
ends b 75
ends l 0
says l 'step 5\) is durable'
rm -r "$T"/hosts/[bkl]?

touch finish
large c
ends c 0
says c 'from step 5'
right "the job went by way of keepers twice"
