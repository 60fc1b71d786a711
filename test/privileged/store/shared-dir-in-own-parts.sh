#!/bin/bash
# A site gives each node a scratch directory that looks like its own disk. It is that node's part of one shared file system, served
# through FUSE, and a node mounts nothing else of it.
# Wrong: both agents serve, and one file system counts as the disks of two domains.
# Right (promise 1): an agent is refused, by a message that names --dir and --diskless.
# CONTROL=1: each node mounts the whole file system, which is refused too.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents site
for n in 0 1; do
  view view$n; mkdir view$n/n$n part$n; dir=$T/view$n/n$n
  control || { mount --bind "$dir" part$n && dir=$T/part$n; } || no_setup "no mount"
  at_exit "umount -l $T/part$n"
  agent n$n r$n A --nodes 2 --restore-wait 3s --dir "$dir/kedge"
done
refused() { grep -hs -- '^kedge: .*--dir.*--diskless' n0.log n1.log; }
settled() { refused || "$@"; }
await settled are_up 2
refused || { launch out "n0 n1" 1; await settled said out "saved step 1"; }
refused || wrong "step 1 was called saved, with all its copies on one file system"
