#!/bin/bash
# Keepers are ended, as at their time limit, before their store has taken the last checkpoint.
# Right (docs/reference/keeper-job.md): they fail, and the next job says what it lacks, and resumes from the newest durable checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
run_flags+=(--agent --restore-wait=3s)
large a
save_up_to a 1
kill -USR1 "$a"
ends a 75
large b "${no_drain[@]}"
says b 'from step 2'
keepers k "${no_drain[@]}" --take-over
ends b 75
op status
kill -TERM "$k"
says k 'draining checkpoint .*step 3'
insist() { is_over "$k" || ! kill -TERM "$k"; }
within 100 insist
wait "$k" && wrong "the keepers have succeeded: $(logs)"
rm -r "$T"/hosts/[abk]?
large c
says c 'step 3\) was left only on .* k1, k2.*The work since .*step 2\) is lost'
says c 'from step 2'
touch finish
ends c 0
right "the next job said what had gone with the keepers"
