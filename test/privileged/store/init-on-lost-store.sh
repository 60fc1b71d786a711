#!/bin/bash
# `kedge run` has taken a job to step 9000. A purge deletes the store's old files and then its empty directories, and leaves the newest file,
# `notice`. The operator, told that there is no store and to run `kedge init` for a new job, does so, and runs the job again on the same node.
# Wrong: `init` takes the remains for an empty place, and the job starts from step 0, although the node still has step 9000.
# Right (promise 4): `init` "fails on what a purge has left", or the agent refuses.
# With CONTROL=1 the purge leaves the directories.
. "$(dirname "$0")/../../lib/lib.sh" agents
new_store
run() { timeout -k 5 100 "$K" run --store "$S" --ranks 1 --max-failures 1 --agent "--dir $T/disk" -- "$T/rank" "${@:2}" >"$1" 2>&1; }
run first 9000 || no_setup "$(cat first)"
find "$S" -type f ! -name notice -delete
control || find "$S" -type d -empty -delete
[ -e "$S/notice" ] || no_setup "no notice"
"$K" init "$S" || right "init refuses"
run second +10; cat second
[ "$(restored second)" = 0 ] && wrong "init made a new store beside the old one's notice, and the job started over; the node still has $(find disk -name '*.bundle' | wc -l) bundles"
right "$(tail -n 1 second)"
