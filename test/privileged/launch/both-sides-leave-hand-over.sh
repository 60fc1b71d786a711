#!/bin/bash
# A diskless job has saved step 3, which its slow store lacks, and is handed over. The new nodes copy it. The old `kedge run` then gets the signal
# that warns of its time limit, and leaves. Its word takes a moment to reach its agents, and just then the new model fails to start.
# Wrong: each `kedge run` says that the other has the job, and neither drains. No node has failed, and the next run resumes from step 1.
# Right (promises 1 and 16): the next run resumes from step 3.
# With CONTROL=1 the new model fails only after the old agents have gone.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
cat >lagging-ssh <<'END'
while IFS= read -r line; do
  while [ -e lag ]; do sleep 0.02; done
  printf '%s\n' "$line"
done | ssh "$@"
END
job() { exec kedge run --store "$S" --hosts "$1" --shell "$2" --agent "--topology $T/racks.txt --diskless --drain-rate $3" "${@:4}"; }
(job a1,b1 ssh 100MB/s -- ./rank 1) >first 2>&1 || no_setup "$(cat first)"
job a1,b1 "sh lagging-ssh" 30KB/s --stop-wait 1s -- ./rank 3 touchsaved awaitnever >old 2>&1 & old=$!
await test -e saved
job a2,b2 ssh 30KB/s --take-over --no-retry 3 -- sh -c 'touch setting-up; until [ -e fail ]; do sleep 0.02; done; exit 3' >new 2>&1 & new=$!
await test -e setting-up
await holds status "j['handover']['secured']"
control || touch lag
kill -USR1 $old
! control || await holds status "not (j.get('handover') or {}).get('nodes')"
touch fail
wait $new; echo "the new run gives $?"
rm -f lag
wait $old; echo "the old run gives $?"
(job a3,b3 ssh 100MB/s --agent "--restore-wait 2s" -- ./rank) >next 2>&1
tail -n 20 old new next | cut -c1-250
grep -q 'restored step' next || no_setup "the next run has not restored"
grep -q 'restored step 3' next || wrong "step 3 was saved and no node failed, but the next run $(grep -om1 'restored step [0-9]*' next)"
right "the next run resumed from step 3"
