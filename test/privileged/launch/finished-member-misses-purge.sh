#!/bin/bash
# A member of an ensemble has finished. A purge takes the data files of its last checkpoint, of which its nodes still have copies. The user runs the ensemble again.
# Wrong: the member's `kedge run` exits with 0, as "already finished", though the store lacks its last checkpoint. Nothing writes that again.
# Right (promise 13): any status but 0, or the store has step 3 again.
# With CONTROL=1 there is no purge.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 9 one
S=$T/one/checkpoints
member() {
  timeout -k 10 100 env -C one kedge run --ensemble "$T/place" --hosts a1,b1 --shell ssh --store checkpoints \
    --agent "--topology $T/racks.txt --restore-wait 2s" -- "$T/model" 1 3 >>one/log 2>&1
}
member || no_setup "$(cat one/log)"
control || [ -n "$(find "$S"/checkpoints/"$(id_of 3)"-* -name '*.bundle' -print -delete)" ] || no_setup "no files"
member; status=$?
tail -n 3 one/log
[ $status != 0 ] || op export out || wrong "status 0, though the member's last checkpoint cannot be read from the store"
right "status $status"
