#!/bin/bash
# A member of an ensemble has finished, with --clean. A purge then takes the files of its last checkpoint, and `kedge verify` calls it lost.
# The user runs the ensemble again.
# Wrong: the member's `kedge run` exits with 0, as "already finished", though its last checkpoint is gone.
# Right (promise 13): any status but 0, or step 3 is durable again. CONTROL=1 has no purge.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 9 one
S=$T/one/checkpoints
member() {
  timeout -k 10 100 env -C one kedge run --ensemble "$T/place" --hosts a1,b1 --shell ssh --clean --store checkpoints \
    --agent "--topology $T/racks.txt --restore-wait 2s" -- "$T/model" 1 3 >>one/log 2>&1
}
member || no_setup "$(cat one/log)"
if ! control; then
  find "$S"/checkpoints/"$(id_of 3)"-* -type f -delete || no_setup "no files"
  op verify; [ $? = 7 ] || no_setup "verify finds no loss"
fi
member; status=$?
cat one/log; op list
[[ $status != 0 || $(steps durable) == *3 ]] || wrong "status 0, though the member's last checkpoint is lost"
right "status $status"
