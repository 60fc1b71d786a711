#!/bin/bash
# An ordinary user runs an agent in a rootless container, whose root directory is the user's. The node's scratch directory, which is root's and open to all, is mounted into it.
# Wrong: there the administrator has no ID, so the agent takes the directory for a stranger's and refuses --dir and --socket.
# Right (0.3.0 ran so): the agent starts.
# With CONTROL=1 the user namespace keeps the host's root directory.
. "$(dirname "$0")/../../lib/lib.sh" agents
mkdir -m 1777 $T/scratch; mkdir $T/root; chown 61803 $T/root
cat >$T/enter <<END
set -e
[ -z "$CONTROL" ] || exec "\$@"
for path in /*; do
    if [ -L \$path ]; then cp -PfT \$path $T/root\$path; elif [ -d \$path ]; then mkdir -p $T/root\$path; mount --rbind \$path $T/root\$path 2>/dev/null || true; fi
done
exec chroot $T/root "\$@"
END
as=(setpriv --reuid 61803 --regid 61803 --clear-groups unshare --user --map-root-user --mount)
"${as[@]}" true || no_setup "no user namespace"
as+=(bash $T/enter); S=$T/scratch/store
agent n0 r0 A --nodes 1 --dir $T/scratch --socket $T/scratch/n0.sock
within 120 grep -q 'agent started\|^kedge' $T/n0.log || no_setup "$(cat $T/n0.log)"
cat $T/n0.log
grep -q 'agent started' $T/n0.log || exit 1
