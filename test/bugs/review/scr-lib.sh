# Sourced by the scripts that run scr_steps.c: builds it, starts a cluster, and enters the job's directory.
# shellcheck shell=bash
# shellcheck source=/dev/null
. "$(dirname "$0")/../libraries/lib.sh"
build mpicc scr_steps.c -lscr
cluster up --nodes 2 --racks 2 --plain-store
mkdir run && cd run || exit 2

job() { ranks 2 "$T/model" "$@" >"$T/said" 2>&1; local status=$?; cat "$T/said"; return $status; }
must() { job "$@" || broken "the job failed: $*"; }
# What the ranks of the last job read, in their order.
got() { grep '^rank . read' "$T/said" | sort -s -k2,2 | awk '{print $4}' | xargs; }
# Moves the job to a file system that keeps whole seconds, as Lustre does.
whole_seconds() {
  mkfs.ext4 -q -I 128 "$T/image" 16M >/dev/null 2>&1 && mount -o loop "$T/image" "$T/run" && cd "$T/run" || broken "no loop device"
  trap '"$K" local down --dir "$T/k" >/dev/null 2>&1; cd /; umount "$T/run"; rm -rf "$T"' EXIT
}
