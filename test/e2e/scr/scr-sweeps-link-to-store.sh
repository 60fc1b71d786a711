#!/bin/bash
# The job names its store restart/store, which is a symbolic link to another file system, and its checkpoints route restart.
# The first checkpoint moves the link to .kedge-kept, so the job loses its store. With 0.3.0 the job worked.
# Right (promise 2; docs/reference/veloc-scr.md, "The job's store is never moved"): the job restarts. CONTROL=1 makes restart/store a directory.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
cluster down
mkdir restart || exit 2
if control; then mv "$T/k/store" restart/; else mv "$T/k/store" "$T/scratch" && ln -s "$T/scratch" restart/store; fi || exit 2
ln -s "$T/run/restart/store" "$T/k/store"
cluster up --nodes 2 --racks 2 --plain-store
scr checkpoint step1 restart//state quit
grep -q 'checkpoint step1' "$T/said" || no_setup "the job did not run"
[ -d restart/store ] || wrong "the store's name is now $(find . -name store)"
scr restart restart//state
[ "$(got)" = "step1 step1" ] || wrong "the ranks read $(got)"
right "the store is in reach"
