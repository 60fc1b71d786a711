#!/bin/bash
# The main job drains to GlusterFS, which each node mounts for itself. It loses a rack, both bricks are killed and come back,
# and a new allocation has only the store.
# Right: the job saves throughout, drains again after each fault, and ends with the state of an unbroken run.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs main-job
. "$HERE/glusterfs.sh"
has_ended() { [ ! -e "/proc/$1" ]; }
store_down() {
  local bricks brick
  bricks=$(cat /run/gluster/vols/store/*.pid) && kill -9 $bricks || no_setup "no bricks"
  for brick in $bricks; do await has_ended "$brick"; done
}
store_up() { await mended; }
mended() { volume start store force && within 5 takes_writes "$T/shared"; }
mount_nodes 6
main_job "$T/shared/job" --binary "$T/on-own-mount"
