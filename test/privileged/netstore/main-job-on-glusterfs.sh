#!/bin/bash
# The main job drains to GlusterFS, which each node mounts for itself. It loses a rack, the brick is killed and comes back,
# and a new allocation has only the store.
# Right: the job saves throughout, drains again after each fault, and ends with the state of an unbroken run.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs main-job
for dir in /var/lib/glusterd /var/log/glusterfs; do { mkdir -p $dir && mount -t tmpfs none $dir; } || no_setup "no private $dir"; done
glusterd --no-daemon --xlator-option "management.transport.socket.bind-address=$file_server" --xlator-option management.transport.address-family=inet &
volume() { gluster --mode=script volume "$@" >>"$T/servers.log" 2>&1; }
await volume list
{ volume create store "$file_server:$T/brick" force && volume start store; } || no_setup "no volume: $(cat "$T/servers.log")"

has_ended() { [ ! -e "/proc/$1" ]; }
store_down() { local brick; brick=$(cat /run/gluster/vols/store/*.pid) && kill -9 "$brick" && await has_ended "$brick" || no_setup "no brick"; }
store_up() { await mended; }
mended() { volume start store force && within 5 takes_writes "$T/shared"; }
client() { exec glusterfs --no-daemon --volfile-server "$file_server" --volfile-id store "$1"; }
mount_nodes 6
main_job "$T/shared/job" --binary "$T/on-own-mount"
