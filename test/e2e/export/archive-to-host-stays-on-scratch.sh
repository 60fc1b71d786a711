#!/bin/bash
# The second store is named as scp, rsync, rclone or restic would name it: `me@tape:/archive/run42`, `remote:bucket/run42` or `s3:server/bucket`.
# Wrong: the status is 0, and each checkpoint "is in me@tape:/archive/run42". It lies in a new directory of that name, beside the job, and is purged with it.
# Right (archive.md): such a name is refused, as gs://bucket is. With CONTROL=1 the names are those of directories elsewhere.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run -- ./rank p10 p20 >log 2>&1 || no_setup "$(cat log)"
names=(me@tape.invalid:/archive/run42 remote:bucket/run42 s3:server.invalid/bucket/run42 \~/run42 '$ARCHIVE/run42')
control && names=("$T/archive/one" ../archive/two ./../archive/12:00)
for name in "${names[@]}"; do
  control || ! "$K" init "$name" 2>said || wrong "\`kedge init\` has made $name"
  op archive --kept "$name" >said 2>&1 || { control && no_setup "$(cat said)"; continue; }
  kept_here=$(find "$T/job" -name '*.bundle' | head -n 1)
  [ -z "$kept_here" ] || wrong "status 0 and '$(head -n 1 said)', but the copy is in the job's own directory: ${kept_here#"$T/"}"
done
right "no archive was made in the job's directory"
