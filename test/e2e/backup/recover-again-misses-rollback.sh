#!/bin/bash
# The operator rolls back from step 20 to step 10 with --pin-newer, thinks again, and rolls forward to the pin. The store is then copied to new nodes' file system.
# `kedge recover` runs before the pin's directory has come, and says "let that finish and run `kedge recover` again". He does, and `kedge verify` finds all intact.
# Wrong: the first recover drops the rollback's checkpoint, and keeps its pinned source. The second never lists it again, because the log names that directory
# (salvage.wanted). So the job resumes from step 10, behind its newest durable checkpoint, whose manifest and files are all in the store.
# With HOW=back there is one plain rollback, to a pin that is the oldest checkpoint, and the job cannot resume at all.
# Right (promise 4; "Going back" allows it only for a store that lacks files; format.md: recover "lists every manifest again"). CONTROL=1 leaves out the early recover.
. "$(dirname "$0")/../../lib/lib.sh" pair
if [ "$HOW" = back ]; then
  pair_up && pair_job p20 durable 30 durable >log || no_setup "$(cat log)"
else
  pair_up && pair_job 10 durable 20 durable >log && op rollback --step 10 --pin-newer || no_setup "$(cat log)"
fi
pin=$(id_of 20)
op rollback "$pin" && op drain --wait && pair_down || no_setup "no rollback"
rm -rf k/node*; mkdir later; mv "$S/checkpoints/$pin"-* later
[ -n "$CONTROL" ] || op recover || no_setup "the first recover"
mv later/* "$S/checkpoints"
op recover && op verify || no_setup "the second recover"
pair_up || no_setup "no agents"
pair_job | tee log
grep -q "restored step 20" log && right "the job resumed from step 20"
wrong "all files are back, and the job did not resume from step 20"
