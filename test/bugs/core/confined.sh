# shellcheck shell=bash disable=SC2154
# Sourced after lib.sh, in a mount namespace of its own. Node n0 gets a limit on its memory, and a disk that can be slowed or frozen.
memory=/sys/fs/cgroup/memory/${d##*/}; blkio=/sys/fs/cgroup/blkio/${d##*/}; disks=()
export KEDGE_SNAPSHOT=copy
cc -O2 -o "$d/grows" "$here/../known/grows.c" -I"$p/include" -L"$p/lib" -lkedge -Wl,-rpath,"$p/lib" || nope "cc"
finish() {
    for n in "${disks[@]}"; do speed "$n" 0; fsfreeze -u "$d/$n"; done
    end_all
    for n in "${disks[@]}"; do umount -l "$d/$n"; done
    within 10 rmdir "$memory"; within 10 rmdir "$blkio"; rm -rf "$d"
} 2>/dev/null
mkdir "$memory" "$blkio" || nope "no cgroup v1"
limit() { echo "$1" >"$memory/memory.limit_in_bytes" || nope "the limit"; }
# disk NODE, before its agent starts
disk() {
    { mkdir "$d/$1" && truncate -s 4G "$d/$1.image" && mkfs.ext4 -q "$d/$1.image" && mount -o loop "$d/$1.image" "$d/$1"; } || nope "no ext4 image"
    disks+=("$1")
}
speed() { echo "$(mountpoint -d "$d/$1") $2" >"$blkio/blkio.throttle.write_bps_device"; }
# slow NODE BYTES_A_SECOND, after its agent has started
slow() { echo "${pid[$1]}" >"$blkio/cgroup.procs" && speed "$1" "$2" || nope "the disk cannot be slowed"; }
confine() { echo "$1" >"$memory/cgroup.procs" || nope "the cgroup"; }
# grow RANK SIZE ARGUMENT...: runs grows.c on n0
grow() (
    export KEDGE_STORE=$store KEDGE_RUN=first KEDGE_RANK=$1 KEDGE_SIZE=$2 KEDGE_SOCKET=$d/n0.sock
    confine "$BASHPID"; exec "$d/grows" "${@:3}" >"$d/job" 2>&1
)
# lived: exits with 1 if the kernel killed a process of n0
lived() {
    grep -q saved "$d/job" || nope "the save: $(cat "$d/job")"
    grep -q 'done' "$d/job" && grep -q '^oom_kill 0' "$memory/memory.oom_control" && return
    echo "the kernel killed a process for memory, after the rank $(tail -n 1 "$d/job")"
    exit 1
}
