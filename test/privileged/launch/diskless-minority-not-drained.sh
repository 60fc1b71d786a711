#!/bin/bash
# A diskless job has five nodes, as job.sbatch does: three in one rack and two in another. It has saved step 3, which its slow store lacks.
# The larger rack dies. The two other nodes have a copy of everything, and reach the store.
# Wrong: after --node-wait, `kedge run` exits with no drain, which ends their agents. The next run resumes from step 1.
# Right (promise 1: a saved checkpoint survives the loss of any one domain): the next run resumes from step 3. CONTROL=1 kills the smaller rack.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() {
  KB=512 timeout -s KILL 200 kedge run --store "$S" --hosts "$1" --spares 1 --shell ssh --node-wait 20s \
    --agent "--topology $T/racks.txt --diskless --drain-rate 400KB/s" -- ./rank "${@:2}"
}
job a1,a2,b1,b2,a3 1 durable 2 3 touchsaved awaitnever >log 2>&1 & run=$!
await test -e saved
if control; then touch b{1,2}.off; else touch a{1,2,3}.off; fi
wait $run; status=$?
grep -v '^rank' log | cut -c1-300
rm -f b?.off
job b1,b2,a4,a5,a6 >next 2>&1; grep -v '^rank [1-9]' next
grep -q 'restored step 3' next || wrong "one rack died, the status was $status, and the next run $(grep -om1 'restored step [0-9]*' next), though step 3 was saved"
right "the next run resumed from step 3"
