#!/bin/bash
# Two nodes get a --dir on a shared file system that is served through FUSE, as DAOS is: first the same one, and then one each.
# A directory's lock stays on its client, and the user has wrongly vouched that the directory is the node's own.
# Wrong: both agents serve, and one file system counts as the disks of two domains.
# Right (promise 1): an agent is refused, by a message that names --dir.
# CONTROL=1: each node has a FUSE file system of its own.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents site
export KEDGE_LOOP_IS_DISK=1
view view0
! control || { mv server server0; mkdir server; }
view view1
refused() { grep -hsE -- "is using this agent's --dir|--dir is on a file system that n. uses too" n0.log n1.log; }
ranks_ended() { ! jobs -rp | grep -qx "${job[0]}"; }
settled() { refused || "$@"; }
for dirs in "kedge kedge" "n0/kedge n1/kedge"; do
  n=0; for dir in $dirs; do agent n$n r$n "$dirs" --nodes 2 --restore-wait 3s --dir "$T/view$n/$dir"; n=1; done
  await settled are_up 2
  refused || { launch out "n0 n1" 1; await settled ranks_ended; }
  if control; then ! refused && said out "saved step 1"; else refused; fi || wrong "with --dir $dirs: $(cat out)"
  for n in n0 n1; do ! jobs -rp | grep -qx "${pid[$n]}" || stop $n; done
  rm -rf n?.log out "$S" server*/*; new_store
done
