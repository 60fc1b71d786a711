#!/bin/bash
# A diskless job has an hour to its deadline. Its store fails for longer than --node-wait, which is 1 minute in job.sbatch and 10 s here.
# Meanwhile the job saves step 3 and finishes.
# Wrong: `kedge run` gives up its last drain and ends the agents, with the only copies. No node has failed, and the next run resumes from step 1.
# Right (promise 1): step 3 is durable once the store is back. CONTROL=1 gives the nodes disks, from which the next run drains it.
# Needs: fuse3 libfuse3-dev gcc.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
build_rank; build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
await mountpoint -q view
S=$T/view/store; new_store
diskless=--diskless
control && diskless=
job() { timeout -s KILL 200 kedge run --store "$S" --hosts a1,a2,b1,b2 --shell ssh --deadline 1h --node-wait 10s --agent "--topology $T/racks.txt $diskless" -- ./rank "$@"; }
job 1 durable touchbegun awaitfails 2 3 touchsaved >log 2>&1 & run=$!
await test -e begun
touch fails
await test -e saved
within 40 eval '! kill -0 $run 2>/dev/null' # the outage
rm fails
wait $run; status=$?
grep -v '^rank' log | cut -c1-300
job >next 2>&1; grep -v '^rank [1-9]' next
[[ $(steps durable) == *3 ]] || wrong "status $status with the deadline an hour away; the saved step 3 is gone, and the next run $(grep -om1 'restored step [0-9]*' next)"
right "step 3 is durable"
