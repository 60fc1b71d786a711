#!/bin/bash
# A job is stopped at step 10, and the store's notice is then damaged. In the next run the model cannot start, and its script hides that.
# Wrong: `kedge run` takes the job for one with nothing left to do, and exits with 0.
# Right (launching.md): 70, since it "neither restored nor saved in a job that is unfinished". CONTROL=1 leaves the notice whole.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
echo '../rank 10 touchsaved awaitnever; true' >job.sh
run --stop-wait 1s -- sh job.sh & job=$!
await test -e saved
await op halt
wait $job; [ $? = 75 ] || no_setup "it did not stop"
control || printf damage | dd of="$S/notice" bs=1 seek=12 conv=notrunc status=none
rm ../rank
run -- sh job.sh; status=$?
[ $status = 70 ] || wrong "status $status"
right "status 70"
