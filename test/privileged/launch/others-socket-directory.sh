#!/bin/bash
# /tmp/kedge-UID and /var/tmp/kedge-UID belong to another user, as a job in a user namespace can leave them.
# Right: a job starts with no --socket or --dir, its ranks find the agent, and it keeps to its directories once the others have gone. CONTROL=1 has no such directories.
. "$(dirname "$0")/../../lib/lib.sh"
build rank.c rank
user=$((200000 + SRANDOM % 1000000))
at_exit "rm -rf /tmp/kedge-$user /tmp/kedge-$user-1 /var/tmp/kedge-$user /var/tmp/kedge-$user-1"
theirs=("/tmp/kedge-$user" "/var/tmp/kedge-$user")
control || install -d -m 700 -o $((user + 1)) "${theirs[@]}"
chmod 755 "$T"; chown "$user" "$T"
as=(setpriv --reuid "$user" --regid "$user" --clear-groups env HOME="$T")
new_store
job() { "${as[@]}" timeout 240 "$K" run --store "$S" --max-failures 1 -- env -u KEDGE_SOCKET ./rank "$1" >log 2>&1 || wrong "the job failed: $(cat log)"; }
job 1
control || rmdir "${theirs[@]}" || wrong "the other user's directories were used"
job 2
grep -q 'restored step 1' log || wrong "the job did not resume: $(cat log)"
control || [ ! -e "${theirs[1]}" ] || wrong "the job has left its copies behind for a new directory"
right "the job ran twice"
