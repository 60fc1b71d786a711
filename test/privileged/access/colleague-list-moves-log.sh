#!/bin/bash
# The store is a directory that its owner made in a project's space, open to the group (2775), which `kedge init` and the agents accept.
# A colleague puts a list of outputs there, in the documented form. It names the store log's entries, which only the owner may touch.
# Wrong: the owner's `kedge run` believes a list that another user owns. It moves the log's entries aside, and the job fails.
# Right (promise 10): the job resumes with its log in place, or such a store is refused or closed from the start. With CONTROL=1 the list is empty.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
. "$HERE/users.sh"
group_store
run -- ../rank 1 2 || { control || right "the store is refused"; no_setup "$(cat "$T/log")"; }
"${as_other[@]}" mkdir "$S/outputs-0" || right "the store is closed"
control || "${as_other[@]}" python3 -S - "$S/outputs-0" "$S"/log/0000000000{00..40}{,.copy} <<'END' || no_setup "no list"
import os, sys
def name(text):
    h = 0xcbf29ce484222325
    for byte in text.encode(): h = (h ^ byte) * 0x100000001b3 % 2**64
    return '%016x' % h
os.symlink('/elsewhere', sys.argv[1] + '/home-' + name('/elsewhere'))
for path in sys.argv[2:]: os.symlink(path, sys.argv[1] + '/' + name(path))
END
WAIT=15 run --node-wait 10s --deadline 40s -- sh -c "ls -A store/log | grep kedge-aside >moved; exec ../rank 3"; status=$?
cat "$T/log"
[ $status = 0 ] && [ ! -s moved ] && right "the job resumed, and its log stayed"
wrong "another user's list had $(wc -l <moved) files of the store log moved away; status $status: $(tail -n 1 "$T/log")"
