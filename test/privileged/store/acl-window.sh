#!/bin/bash
# The user makes the store's directory in a project whose NFSv4 ACL gives each new file to the group, whatever mode is asked for. Its server is slow to chmod.
# The script looks only at modes.
# Wrong: the file that is about to get the cluster's key is open to the group, in a directory that the group can enter. A later chmod closes no descriptor.
# Right (promise 10): that file is never within the group's reach.
# With CONTROL=1 Kedge makes the directory itself.
# Needs: strace.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts site
INHERIT=1 view project; S=$T/project/store
control || mkdir -m 750 "$S"
need run; build_rank
strace -f -o /dev/null -e 'trace=/^fchmodat' -e 'inject=/^fchmodat:delay_enter=2s' "$K" agent --store "$S" --domain r0 --dir "$T/disk" --listen 127.0.0.1:0 >log 2>&1 &
has_key() {
  find "$T/server/store" -type d ! -perm -g+x -prune -o -type f -name '*credentials*' -perm -g+r -printf '%i\n' >>open
  [ -e "$T/server/store/credentials.pem" ]
}
await has_key
! grep -qx "$(stat -c %i "$T/server/store/credentials.pem")" open || wrong "the file that now holds the cluster's key was open to the group"
right "the key's file was never in the group's reach"
