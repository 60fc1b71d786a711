#!/bin/bash
# Agents have --disk at the size that the manual asks for. Four pins wait for a slow store and fill it. One node's disk then dies.
# Wrong: the pins reach the store, but the files that the dead disk cannot delete go on counting against --disk. The node never tries
# a write, so it never finds its disk sick. Every later checkpoint of the whole job is skipped, with the advice to raise --disk.
# Right (promises.md, "A node's disk hangs, fails..."; operate.md: "A node does without a disk that fails... so saving goes on").
# With CONTROL=1 the disk dies as well, but with two pins on it. With HANG=1 it hangs instead.
# Needs root, for an ext4 image in a mount namespace of its own.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
. "$(dirname "$0")/lib.sh"
export KB=512 WAIT=5
finish() { [ -z "$HANG" ] || fsfreeze -u "$d/a"; end_all; umount "$d/a" 2>/dev/null; rm -rf "$d"; }
{ mkdir "$d/a" && truncate -s 100M "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/a"; } || nope "no ext4 image"
flags=(--disk 4400KiB --drain-rate 500KB/s --nodes 3)
agent a r1 A "${flags[@]}"; agent b r2 A "${flags[@]}"; agent c r3 A "${flags[@]}"; up 3
pins=(p1 p2 p3 p4); [ -z "$CONTROL" ] || pins=(p1 p2)
later=(); for i in $(seq 10 24); do later+=("t$i" sleep1); done
launch out "a b c" "${pins[@]}" "mark$d/pinned" "await$d/go" "${later[@]}"
within 30 test -e "$d/pinned" || nope "the pins: $(cat "$d/out")"
files() { [ "$(find "$d/a" -name '*.bundle' | wc -l)" -ge $((2 * ${#pins[@]})) ]; }
within 2 files || nope "a's disk does not have all of its copies"
if [ -n "$HANG" ]; then fsfreeze -f "$d/a" || nope "the freeze"; else
    python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$d/a" || nope "the shutdown"
fi
op drain --wait --timeout 90s || nope "the pins did not drain"
touch "$d/go"
late() { said out "saved step [12][0-9]"; }
over() { late || said out "missed t24"; }
within 120 over
late && { echo "right: saving goes on"; exit 0; }
op status; echo "WRONG: all 15 later checkpoints were skipped, though the store has everything and two disks are well"; exit 1
