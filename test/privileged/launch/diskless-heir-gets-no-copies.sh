#!/bin/bash
# A diskless job has saved step 3, which its slow store lacks, and is handed over. The new model's set-up is long. After 20 s of it, the old
# allocation ends, as at its time limit.
# Wrong: the new nodes have taken no copy of the 1 MB in that time. The checkpoint is lost, and the job goes back to step 1.
# Right (promise 16): it resumes from step 3. CONTROL=1 gives the nodes disks.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() {
  KB=512 exec kedge run --store "$S" --hosts "$1" --shell ssh --take-over --stop-wait 1s \
    --agent "--topology $T/racks.txt $(control || echo --diskless) --restore-wait 2s --drain-rate $2" -- "${@:3}"
}
(job a1,b1 100MB/s ./rank 1 durable) || no_setup "the first step"
job a1,b1 1KB/s ./rank 3 touchsaved awaitnever >old 2>&1 & old=$!
await test -e saved
job a2,b2 1KB/s sh -c 'touch setting-up; until [ -e set-up ]; do sleep 0.1; done; exec ./rank touchresumed awaitnever' >new 2>&1 & new=$!
await test -e setting-up
sleep 20
touch {a,b}1.off; ! jobs -rp | grep -qx $old || kill -KILL $old
sleep 1; touch set-up
within 100 eval '[ -e resumed ] || ! jobs -rp | grep -qx $new'
cat old new
grep -q 'restored step 3' new && right "it resumed from step 3"
wrong "step 3 was saved and handed over, and the new allocation $(grep -om1 'restored step [0-9]*' new || echo did not resume)"
