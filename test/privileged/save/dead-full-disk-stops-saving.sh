#!/bin/bash
# Agents have --disk at the size that the manual asks for. Four pins wait for a slow store and fill it. One node's disk then dies.
# Wrong: the pins reach the store, but the files that the dead disk cannot delete go on counting against --disk. The node never tries
# a write, so it never finds its disk sick. Every later checkpoint of the whole job is skipped, with the advice to raise --disk.
# Right (promises.md, "A node's disk hangs, fails..."; faults.md: "A node does without a disk that fails... so saving goes on").
# With CONTROL=1 the disk dies as well, but with two pins on it. With HANG=1 it hangs instead.
# Needs root, for an ext4 image in a mount namespace of its own.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=512 TRY=5
first_at_exit '[ -z "$HANG" ] || fsfreeze -u "$T/a"'; at_exit 'umount "$T/a"'
{ mkdir "$T/a" && truncate -s 100M "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/a"; } || no_setup "no ext4 image"
flags=(--disk 4400KiB --drain-rate 500KB/s --nodes 3)
agent a r1 A "${flags[@]}"; agent b r2 A "${flags[@]}"; agent c r3 A "${flags[@]}"; up 3
pins=(p1 p2 p3 p4); [ -z "$CONTROL" ] || pins=(p1 p2)
later=(); for i in $(seq 10 24); do later+=("t$i" sleep1); done
launch out "a b c" "${pins[@]}" "touch$T/pinned" "await$T/go" "${later[@]}"
within 120 test -e "$T/pinned" || no_setup "the pins: $(cat "$T/out")"
files() { [ "$(find "$T/a" -name '*.bundle' | wc -l)" -ge $((2 * ${#pins[@]})) ]; }
within 120 files || no_setup "a's disk does not have all of its copies"
if [ -n "$HANG" ]; then fsfreeze -f "$T/a" || no_setup "the freeze"; else
    python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$T/a" || no_setup "the shutdown"
fi
op drain --wait --timeout 90s || no_setup "the pins did not drain"
touch "$T/go"
late() { said out "saved step [12][0-9]"; }
over() { late || said out "missed t24"; }
within 120 over
late && right "saving goes on"
op status; wrong "all 15 later checkpoints were skipped, though the store has everything and two disks are well"
