#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A pin waits on the nodes for a slow store. One holder's disk dies, and its node stays up. The job saves on, and status names
# the disk. Much later the node with the pin's other copy dies.
# Wrong: the files on the dead disk still count as good copies. Nothing is short, nothing is repaired, and the pin is lost.
# Right (promise 1; architecture.md: "repair brings the kept checkpoints back to two domains"): the pin can still be restored.
# With CONTROL=1 the node dies with its disk. Needs root, for an ext4 image in a mount namespace of its own.
[ -n "$INSIDE" ] || { unshare --mount true || exit 2; INSIDE=1 exec unshare --mount bash "$0"; }
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=1024
finish() { end_all; umount "$d/n3" 2>/dev/null; rm -rf "$d"; }
{ mkdir "$d/n3" && truncate -s 200M "$d/image" && mkfs.ext4 -q "$d/image" && mount -o loop "$d/image" "$d/n3"; } || nope "no ext4 image"
flags=(--drain-rate 10KB/s --restore-wait 1s)
for i in 0 1 2; do agent "n$i" "r$i" A "${flags[@]}"; done; up 3
for i in 3 4 5; do agent "n$i" "r$((i % 3))" A "${flags[@]}"; done; up 6
# Step 1 keeps the store busy, and by step 30 the pin has left the ranks' buffers.
launch first n3 1 p10 20 30 "await$d/go" 40 50
within 60 said first "saved step 30" || nope "the first run: $(cat "$d/first")"
pin=$(id_of first 10)
within 20 holds status "[n for n in j['nodes'] if n['hello']['name'] == 'n3' and n['usage']['disk_used'] > 4 << 20]" || nope "n3 wrote no copies"
# shellcheck disable=SC2012
others=$(ls "$d"/n[01245]/*/bundles/*.bundle | sed "s|$d/||; s|/.*||" | sort -u)
[ "$(wc -w <<<"$others")" = 1 ] || nope "the copies are spread over $others"
python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$d/n3" || nope "the shutdown"
touch "$d/go"; ended || nope "the first run: $(cat "$d/first")"
within 20 holds status "[n for n in j['nodes'] if n['disk_trouble']]" || nope "the disk is not called sick"
bundles() { find "$d"/n[01245] -name '*.bundle' | sed 's|.*/||; s|-.*||' | sort | uniq -c | awk '$1 < 2' | wc -l; }
repaired() { [ "$(bundles)" = 0 ]; }
[ -z "$CONTROL" ] || stop n3
within 20 repaired || echo "after 20 s, $(bundles) bundles have only one copy on a disk that works"
op list; op status | head -5
stop "$others"; up ${#pid[@]}
op verify "$pin" --timeout 10s
op pin "$pin" --timeout 10s && holds list "[c for c in j if c['id'] == $pin and c['state'] != 'lost' and not c['bundles_unreachable']]" && exit 0
echo "the pin is lost"
exit 1
