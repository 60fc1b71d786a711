#!/bin/bash
# Both allocations are killed in the middle of a hand-over. The operator pins the newest durable checkpoint, and runs the job again, with
# the settings that it has always had. Its --restore-wait is as long as its --node-wait, which is 1 minute in job.sbatch and 30 s here.
# Wrong: the agents wait two leases and --restore-wait before they claim the store, and `kedge run` gives up before that. So does every later run.
# Right: the job resumes, as it does after any other crash.
# With CONTROL=1 there is no hand-over.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() { exec kedge run --store "$S" --hosts "$1" --shell ssh --node-wait 30s --stop-wait 1s --agent "--topology $T/racks.txt" "${@:2}"; }
job a1,b1 -- ./rank 1 durable touchsaved awaitnever >old 2>&1 & launchers=($!)
await test -e saved
if ! control; then
  job a2,b2 --take-over -- sh -c 'touch setting-up; exec sleep 1000' >new 2>&1 & launchers+=($!)
  await test -e setting-up
fi
kill -KILL "${launchers[@]}"
await eval '! op status --timeout 2s'
op pin "$(id_of 1)" || no_setup "no pin"
for try in 1 2; do
  (job a1,b1 -- ./rank 2) >"try$try" 2>&1; status=$?
  cat "try$try"
  ! grep -q 'restored step 1' "try$try" || right "the job resumed"
done
wrong "two runs on healthy nodes launched nothing, and exited with $status: $(tail -n 1 try2)"
