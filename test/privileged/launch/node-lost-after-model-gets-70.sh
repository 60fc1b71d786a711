#!/bin/bash
# Each rank runs a script: the model, unless a file says that it is done, and then some post-processing. The model finishes and closes Kedge on every rank.
# A node dies during the post-processing. The relaunch skips the model, and ends well.
# Wrong: `kedge run` gives up with 70, since "its last run had not come to its end". So does every later run of the same command.
# Right: 0, as in release 0.5.0. With CONTROL=1 no node dies.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
cluster up --nodes 4 --racks 4 --plain-store
cat >each.sh <<'END'
set -e
[ -e done.$KEDGE_RANK ] || { ./rank 10 20 durable; touch done.$KEDGE_RANK; }
until [ $KEDGE_LAUNCH != 1 ] || [ -e go ]; do sleep 0.05; done
END
run() { timeout -k 5 110 "$K" run --dir "$T/k" --spares 1 -- sh each.sh; }
run & launcher=$!
await test -e done.0 -a -e done.1 -a -e done.2
await holds status "j['run']['connected'] == 0"
if control; then touch go; else cluster kill node0; fi
wait $launcher; status=$?
touch go; control || cluster start node0
run; again=$?
[ $status$again = 00 ] || wrong "statuses $status and $again for a job whose model had finished and closed Kedge"
right "status 0"
