#!/bin/bash
# An ordinary user runs an agent in a rootless container, whose root directory is the user's. The node's scratch directory, which is root's and open to all, is mounted into it.
# Wrong: there the administrator has no ID, so the agent takes the directory for a stranger's and refuses --dir and --socket.
# Right (0.3.0 ran so): the agent starts.
# With CONTROL=1 the user namespace keeps the host's root directory.
. "$(dirname "$0")/../control/lib.sh"
mkdir -m 1777 $d/scratch; mkdir $d/root; chown 61803 $d/root
cat >$d/enter <<END
set -e
[ -z "$CONTROL" ] || exec "\$@"
for path in /*; do
    if [ -L \$path ]; then cp -P \$path $d/root; elif [ -d \$path ]; then mkdir $d/root\$path; mount --rbind \$path $d/root\$path 2>/dev/null || true; fi
done
exec chroot $d/root "\$@"
END
as=(setpriv --reuid 61803 --regid 61803 --clear-groups unshare --user --map-root-user --mount)
"${as[@]}" true || nope "no user namespace"
as+=(bash $d/enter); store=$d/scratch/store
agent n0 r0 A --nodes 1 --dir $d/scratch --socket $d/scratch/n0.sock
within 30 grep -q 'agent started\|^kedge' $d/n0.log || nope "$(cat $d/n0.log)"
cat $d/n0.log
grep -q 'agent started' $d/n0.log || exit 1
