#!/bin/bash
# A byte rots in an archive, and `kedge verify --store-only`, which the backup recipe gives for checking a copy, finds it.
# The user runs the same `kedge archive` again, as archive.md says, while the job's store still has that checkpoint.
# Wrong: it says that the checkpoint is in the archive, with status 0, and has mended nothing. After scratch is purged, that month is gone.
# Right (archive.md): the file is mended, as is a copy of the newest log entry. With CONTROL=1 the check has no --store-only.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { rm -rf disk; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "${@:2}" >log 2>&1; }
new_store
job "$S" p3 p6 && op archive --kept archive || no_setup "$(cat log)"
flip "$(find archive/checkpoints/"$(id_of 3)"-* -name '*.bundle')" 1000
"$K" verify --store archive $(control || echo --store-only) 2>said && no_setup "the damage is not found"
cat said
op archive --kept archive || wrong "the command fails"
flip "$(find archive/log -name '*.copy' | sort | tail -n 1)" 20
op archive --kept archive && "$K" verify --store archive || wrong "the log is not mended"
rm -r "$S"
"$K" archive --store archive --step 3 branch 2>said || wrong "the second \`kedge archive\` gave 0, and step 3 is still damaged: $(cat said)"
right "the archive was mended"
