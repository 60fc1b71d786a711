#!/bin/bash
# A diskless job has saved step 3 and a pin of step 2, which its slow store lacks, and is handed over. The store fails just after the new
# allocation has claimed the job, and stays away for longer than --node-wait, which is 1 minute in job.sbatch and 15 s here. No node fails.
# Wrong: the old `kedge run` hears no leader, exits with 75, and ends its agents with the only copies. The job goes back to step 1.
# Right (promises 1 and 16): the old nodes stay, and the job resumes from step 3 with its pin.
# With CONTROL=1 the store does not fail.
# Needs: fuse3 libfuse3-dev gcc.
# Takes about 75 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts members
imitate_hosts
build_rank; build faultyfs.c faultyfs
mkdir job view
./faultyfs job view 2>/dev/null &
unmount() { rm -f "$T/fails" "$T/slow"; umount -l "$T/view"; }
first_at_exit unmount
await mountpoint -q view
S=$T/view/store; new_store
job() {
  exec kedge run --store "$S" --hosts "$1" --shell ssh --deadline 1h --node-wait 15s \
    --agent "--topology $T/racks.txt --diskless --drain-rate $2" "${@:3}"
}
has_ended() { ! jobs -rp | grep -qx "$1"; }
(job a1,b1 100MB/s -- ./rank 1 durable) >first 2>&1 || no_setup "$(cat first)"
job a1,b1 1KB/s -- sh -c '[ ! -e saved ] || exec ./rank awaitnever; exec ./rank p2 3 touchsaved awaitstop' >old 2>&1 & old=$!
await test -e saved
job a2,b2 100MB/s --take-over -- ./rank awaitnever >new 2>&1 & new=$!
await grep -q 'is ready to take over' old
heir=$(sed -n 's/.*stopping: \(.*\) is ready to take over.*/\1/p' old)
await holds status "j['run']['stop']"
touch slow stop # a slow store leaves the time to see the entry
claimed() { (($(grep -lF "$heir" job/store/log/* | grep -c '/[0-9]*$') >= 2)); } # the old leader's entry, and the new one's
await claimed
control || touch fails
rm slow
control || within 45 has_ended $old # the outage
rm -f fails
resumed() { sed -n 's/^rank 0 restored step \([0-9]*\).*/\1/p' old new next | tail -n +2 | grep -m1 .; }
touch next
is_settled() { resumed || { has_ended $old && has_ended $new; }; }
await is_settled
if ! resumed >/dev/null; then
  job a1,b1 100MB/s -- ./rank awaitnever >next 2>&1 &
  await resumed
fi
tail -n 20 old new next | cut -c1-250
op list
[ "$(resumed)" = 3 ] || wrong "step 3 was saved and no node failed, but the job resumed from step $(resumed)"
holds list "any(c['step'] == 2 and c['state'] != 'lost' for c in j)" || wrong "the pin of step 2 is gone"
right "the job resumed from step 3, and has its pin"
