#!/bin/bash
# A byte of the job's last checkpoint goes bad in a store that has no room to write the file again. `kedge run --clean` reads the checkpoint back, and finds that.
# Wrong: it only logs that the disks were not freed. It then says that the checkpoint is durable, and exits with 0, while `kedge list` no longer calls it durable.
# Right (promises 2 and 13: "exits with 0 only if the job's last checkpoint and every pin are durable"): it fails. CONTROL=1 leaves the file alone.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
at_exit 'umount -l "$S"'
{ mkdir "$S" && mount -t tmpfs -o size=12M,mode=700 store "$S"; } || no_setup "no tmpfs"
for n in a b; do agent $n $n one --nodes 2; done; up 2
KB=8192 timeout -k 5 100 "$K" run --store "$S" --ranks 1 --clean --node-wait 5s -- "$T/rank" 10 durable "touch$T/durable" "await$T/end" >"$T/log" 2>&1 & run=$!
within 120 test -e "$T/durable" || no_setup "$(cat "$T/log")"
[ -n "$CONTROL" ] || printf damage | dd of="$(find "$S/checkpoints" -name '*.bundle')" bs=1 seek=100000 conv=notrunc status=none
touch "$T/end"
# known says that the damage was found while `kedge run` still waited for the read-back.
until grep -q 'not freed\|job finished' "$T/log" || ! jobs -rp | grep -qx $run; do
    if holds list "j[-1]['state'] != 'durable'" && ! grep -q 'not freed\|job finished' "$T/log"; then known=1; break; fi
    sleep 0.1
done
wait $run; status=$?
[ $status -lt 124 ] || no_setup "kedge run did not end: $(cat "$T/log")"
cat "$T/log"; op list
if [ -n "$CONTROL" ]; then [ $status = 0 ] || no_setup "status $status"; right "status 0"; fi
[ -n "$known" ] || grep -q 'no whole copy of checkpoint' "$T/log" || no_setup "the damage was not found in time"
[ $status != 0 ] || wrong "status 0, though the last checkpoint is known not to be durable"
echo "RIGHT: status $status"
