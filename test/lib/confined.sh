# Node n0 with a limit on its memory, and disks that can be slowed or frozen. Needs own-mounts, cgroup v1 and loop devices.
need agents
memory=/sys/fs/cgroup/memory/${T##*/} blkio=/sys/fs/cgroup/blkio/${T##*/} disks=()
export KEDGE_SNAPSHOT=copy
build grows.c grows
first_at_exit 'for n in "${disks[@]}"; do speed "$n" 0; fsfreeze -u "$T/$n"; done'
at_exit 'for n in "${disks[@]}"; do umount -l "$T/$n"; done; within 10 rmdir "$memory"; within 10 rmdir "$blkio"'
mkdir "$memory" "$blkio" || no_setup "no cgroup v1"
limit() { echo "$1" >"$memory/memory.limit_in_bytes" || no_setup "the limit"; }
# disk NODE, before its agent starts
disk() {
  { mkdir "$T/$1" && truncate -s 4G "$T/$1.image" && mkfs.ext4 -q "$T/$1.image" && mount -o loop "$T/$1.image" "$T/$1"; } || no_setup "no ext4 image"
  disks+=("$1")
}
speed() { echo "$(mountpoint -d "$T/$1") $2" >"$blkio/blkio.throttle.write_bps_device"; }
# slow NODE BYTES_A_SECOND, after its agent has started
slow() { echo "${pid[$1]}" >"$blkio/cgroup.procs" && speed "$1" "$2" || no_setup "the disk cannot be slowed"; }
confine() { echo "$1" >"$memory/cgroup.procs" || no_setup "the cgroup"; }
# grow RANK SIZE ARGUMENT...: runs grows.c on n0
grow() (
  export KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=$1 KEDGE_SIZE=$2 KEDGE_SOCKET=$T/n0.sock
  confine "$BASHPID"; exec "$T/grows" "${@:3}" >"$T/job" 2>&1
)
# lived: exits with 1 if the kernel killed a process of n0
lived() {
  grep -q saved "$T/job" || no_setup "the save: $(cat "$T/job")"
  grep -q 'done' "$T/job" && grep -q '^oom_kill 0' "$memory/memory.oom_control" && return
  echo "the kernel killed a process for memory, after the rank $(tail -n 1 "$T/job")"
  exit 1
}
