#!/bin/bash
# The main job drains to MooseFS, which each node mounts for itself. It loses a rack, both servers are killed and come back,
# and a new allocation has only the store.
# Right: the job saves throughout, drains again after each fault, and ends with the state of an unbroken run.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs main-job
mkdir master chunkserver chunks
printf 'MFSM NEW' >master/metadata.mfs
echo '* / rw,alldirs,maproot=0' >exports
echo "$T/chunks" >disks
settings() { printf '%s\n' WORKING_USER=root WORKING_GROUP=root NICE_LEVEL=0 DATA_PATH="$T/$1" "${@:2}" >"$T/$1.cfg"; }
settings master EXPORTS_FILENAME="$T/exports" MATO{ML,CS,CL}_LISTEN_HOST="$file_server"
settings chunkserver HDD_CONF_FILENAME="$T/disks" {MASTER,CSSERV_LISTEN}_HOST="$file_server" MASTER_RECONNECTION_DELAY=1

listens() { (exec 3<>"/dev/tcp/$file_server/9421"); }
store_up() {
  mfsmaster -f -a -c "$T/master.cfg" >>"$T/servers.log" 2>&1 & master=$!
  await listens
  mfschunkserver -f -c "$T/chunkserver.cfg" >>"$T/servers.log" 2>&1 & chunkserver=$!
}
store_down() { kill -9 $master $chunkserver; wait $master $chunkserver; } 2>/dev/null
client() { exec mfsmount -f -H "$file_server" -o mfsnice=0 "$1"; }
store_up
mount_nodes 6
main_job "$T/shared/job" --binary "$T/on-own-mount"
