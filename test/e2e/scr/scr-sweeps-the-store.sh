#!/bin/bash
# A job's store lies in the directory that its checkpoints route. Placing the first checkpoint moves the store's files to .kedge-kept.
# With 0.3.0 the job worked.
# Right (promises 2 and 8): the store stays whole. CONTROL=1 keeps the store elsewhere.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
cluster down
control || { mkdir restart && mv "$T/k/store" restart/ && ln -s "$T/run/restart/store" "$T/k/store"; } || exit 2
cluster up --nodes 2 --racks 2 --plain-store
scr checkpoint step1 restart//state
grep -q 'checkpoint step1' "$T/said" || no_setup "the job did not run"
[ -z "$(find . -path '*/.kedge-kept/*' -type f)" ] || wrong "the store's files were moved to .kedge-kept"
scr restart restart//state
[ "$(got)" = "step1 step1" ] || wrong "the ranks read $(got)"
right "the store is whole"
