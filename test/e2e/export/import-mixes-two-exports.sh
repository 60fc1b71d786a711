#!/bin/bash
# An export of step 200 is copied over last night's export of step 100, and the copy is cut short between two ranks' directories.
# Wrong: `kedge import` commits it as step 200, and the job resumes with rank 0 at step 200 and rank 1 at step 100.
# Right (data.md): "It refuses an export whose files are not as they were exported, as after a copy that was cut short."
# With CONTROL=1 the copy finishes.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable >log && op export latest && pair_job 200 durable >log && op export new || no_setup "$(cat log)"
pair_down; rm -rf k
cp -a new/checkpoint.json new/rank0 latest/
[ -z "$CONTROL" ] || cp -a new/rank1 latest/
pair_up || no_setup "no agents"
if ! op import latest; then
    [ -z "$CONTROL" ] && right "the import was refused"
    wrong "a whole export was refused"
fi
pair_job | tee log
[ "$(grep -c "restored step 200 tag 0 id [0-9]*$" log)" = 2 ] && right "both ranks have step 200"
wrong "the import mixed two checkpoints: $(grep -m1 "WRONG BYTES" log)"
