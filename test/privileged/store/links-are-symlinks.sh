#!/bin/bash
# A file system lacks something that a store needs. With sysCreateHardlinksAsSymlinks, a BeeGFS client makes a symbolic link for
# every link(2), and reports success. DAOS's dfuse has no links, and some mounts refuse chmod.
# Wrong: `kedge doctor` passes the store, and `kedge run` waits for a cluster that can never form, or tells the owner to run as the owner.
# Right: init and doctor name what is missing. So does `kedge run`, which does not wait out --node-wait, if the store was made through a better mount.
# CONTROL=1: the file system lacks nothing.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts site
view mount; S=$T/mount/store
need run; build_rank
control && { run -- ../rank 1; exit; }
fails() { "$@"; local rc=$?; ((rc > 0 && rc < 124)); }
names() { fails "${@:2}" >log 2>&1 && grep -E "able to .*$1" log && ! grep -q 'as its owner' log || wrong "with $habit, ${*:2} said: $(cat log)"; }
for lack in 'SYMLINKS=1 symbolic link' 'NO_LINK=1 hard link' 'NO_LINK=95 hard link' 'NO_CHMOD=1 chmod'; do
  habit=${lack%% *} name=${lack#* }
  umount -l "$T/mount"; declare -x "$habit"; view mount; unset "${habit%=*}"
  names "$name" run -- ../rank 1
  names "$name" "$K" init "$T/mount/new"
  names "$name" op doctor --diskless --sample 4MiB --json
done
umount -l "$T/mount"; view mount
"$K" init "$T/mount/new" && run -- ../rank 1 || wrong "the refusals left something in the way"
