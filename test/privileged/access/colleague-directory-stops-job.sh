#!/bin/bash
# The store is a directory that its owner made in a project's space, open to the group (2775), which `kedge init` and the agents accept.
# A colleague makes a private directory in it whose name begins with "outputs-". The owner then resumes a job that has an output.
# Wrong: `kedge run` takes that directory for its own list of outputs, cannot read it, and launches nothing.
# Right (promise 10): the job resumes, or such a store is refused or closed from the start. With CONTROL=1 the directory is named "plots-2027".
. "$(dirname "$0")/../../lib/lib.sh"
build private-writer.c
. "$HERE/users.sh"
group_store
NAMED=1 run -- ../model 2 || { control || right "the store is refused"; no_setup "$(cat "$T/log")"; }
name=outputs-2027; control && name=plots-2027
"${as_other[@]}" mkdir -m 700 "$S/$name" || right "the store is closed"
NAMED=1 run --node-wait 15s -- ../model 4; status=$?
cat "$T/log"
[ $status = 0 ] && grep -q 'confidential 4' stats.txt && right "the job resumed"
wrong "status $status: $(tail -n 1 "$T/log")"
