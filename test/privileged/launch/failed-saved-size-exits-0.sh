#!/bin/bash
# A job has saved step 3 of 9. Its model is then given another name for its state. It begins its restore with kedge_saved_size,
# to allocate the state, and that fails. It closes Kedge and leaves with status 0, as in failed-restore-exits-0.
# Wrong: `kedge run` says "the job finished", and exits with 0.
# Right (R1): any other status. CONTROL=1 leaves out kedge_saved_size, so that kedge_restore fails.
. "$(dirname "$0")/../../lib/lib.sh" run
cp "$ROOT/test/privileged/launch/quitter.c" ../model.c
control || sed -i 's/|| kedge_protect/|| kedge_saved_size(k, IS("renamed") ? "v" : "u", \&(size_t){0}) < 0 &/' ../model.c
build ../model.c job/model
run --no-retry 1 -- ./model crash
[[ $(steps durable) == *3 ]] || no_setup "step 3 is not durable"
run -- ./model renamed; status=$?
[ $status != 0 ] || wrong "status 0 at step 3 of 9"
right "status $status"
