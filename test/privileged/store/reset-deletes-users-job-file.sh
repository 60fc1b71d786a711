#!/bin/bash
# The user's run directory has a batch script called `job`, and a file called `notice`. The user makes the store there with `kedge init .`,
# runs the job, and later starts it over with `kedge reset`.
# Wrong: `init` accepts the directory, `kedge run` overwrites `notice`, and `reset` deletes the batch script.
# Right (promise 8): Kedge never deletes a file that it did not write. Both files stay as they were, or `init` refuses the directory.
# With CONTROL=1 the files are called job.sh and notice.txt.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
script=job note=notice; control && script=job.sh note=notice.txt
mkdir "$S"; cd "$S"
echo 'srun ./model' >$script; echo 'ask before you touch this run' >$note
"$K" init . || right "init refuses"
timeout -k 5 100 "$K" run --store . --ranks 1 --agent "--dir $T/disk" -- "$T/rank" 10 20 || no_setup "the job fails"
op reset --yes || no_setup "no reset"
gone=
grep -qs 'srun ./model' $script || gone+=" $script"
grep -qs 'ask before' $note || gone+=" $note"
[ -z "$gone" ] && right "the user's files are as they were"
wrong "these files of the user's are deleted or overwritten:$gone"
