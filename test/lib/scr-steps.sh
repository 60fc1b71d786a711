# The scripted SCR program (programs/scr_steps.c), on a cluster that is up.
need connector
build scr_steps.c
cluster up --nodes 2 --racks 2 --plain-store

# scr WORD... runs it, and must WORD... does so as a step of the set-up.
scr() { job "$@" >"$T/said"; local status=$?; cat "$T/said"; return $status; }
must() { scr "$@" || no_setup "the job failed: $*"; }
# got: prints what the ranks of the last job read, in their order.
got() { grep '^rank . read' "$T/said" | sort -s -k2,2 | awk '{print $4}' | xargs; }
# whole_seconds: moves the job to a file system that keeps whole seconds, as Lustre does. Needs root.
whole_seconds() {
  at_exit 'umount "$T/run"'
  mkfs.ext4 -q -I 128 "$T/image" 16M >/dev/null 2>&1 && mount -o loop "$T/image" "$T/run" && cd "$T/run" || no_setup "no loop device"
}
