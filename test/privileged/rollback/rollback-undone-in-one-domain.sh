#!/bin/bash
# All nodes are in one rack. The operator runs `kedge rollback --step 100` under `kedge run`, while the store holds up writes for half a minute.
# The rollback ends the run at once. The relaunch waits for the rollback's checkpoint for a while, and then restores step 300, which the operator
# has just abandoned. When the store is back, `kedge rollback` exits with 0 and says that the next run restores step 100. The job goes on from
# step 300, and its first save passes the rollback over.
# Right ("Going back" in promises.md; `kedge rollback --help`): the rollback waits for the store and exits with 0, and the job goes on from step 100.
# CONTROL=1: the store does not stall.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
C=$T S=$T/store
first_at_exit 'mountpoint -q $T/store && fsfreeze -u $T/store'; at_exit 'umount -l $T/store'
mkdir $T/store && mkfs.ext4 -q $T/store.img 64M >/dev/null && mount -o loop $T/store.img $T/store && chmod 700 $T/store || no_setup
build steps.c steps
wait_for() { for _ in $(seq 12000); do [ -e $1 ] && return; sleep 0.01; done; no_setup "$(cat $T/said)"; }
cat >$T/model <<W; chmod +x $T/model
#!/bin/bash
[ \$KEDGE_LAUNCH = 1 ] && exec $T/steps p100 durable 200 durable 300 durable touch$T/ready await$T/asked 301 saved
exec $T/steps await$T/go 310 durable
W
cluster up --nodes 3 --racks 1 --plain-store
timeout 240 $K run --dir $T --ranks 1 -- $T/model >$T/said 2>&1 & running=$!
wait_for $T/ready
[ -n "$CONTROL" ] || fsfreeze -f $T/store || no_setup
$K local exec --dir $T -- $K rollback --step 100 --timeout 100s & rolling=$!
sleep 1; touch $T/asked
[ -n "$CONTROL" ] || { sleep 35; fsfreeze -u $T/store; }
wait $rolling; rc=$?; rolling=
sleep 3; touch $T/go; wait $running; echo "kedge run exited with $?"; running=
cat $T/said; on kedge list
from=$(grep "^restored step" $T/said | tail -n1)
echo "kedge rollback --step 100 exited with $rc, and the run that finished the job had $from"
[ $rc = 0 ] && [[ $from = "restored step 100"* ]] && grep -q "step 310 is durable" $T/said
