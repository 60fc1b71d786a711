#!/bin/bash
# A pin waits on the nodes for a slow store. One holder's disk dies, and its node stays up. The job saves on, and status names
# the disk. Much later the node with the pin's other copy dies.
# Wrong: the files on the dead disk still count as good copies. Nothing is short, nothing is repaired, and the pin is lost.
# Right (promise 1; internals.md: "repair brings the kept checkpoints back to two domains"): the pin can still be restored.
# With CONTROL=1 the node dies with its disk. Needs root, for an ext4 image in a mount namespace of its own.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
export KB=1024
at_exit 'umount "$T/n3"'
{ mkdir "$T/n3" && truncate -s 200M "$T/image" && mkfs.ext4 -q "$T/image" && mount -o loop "$T/image" "$T/n3"; } || no_setup "no ext4 image"
flags=(--drain-rate 10KB/s --restore-wait 3s)
for i in 0 1 2; do agent "n$i" "r$i" A "${flags[@]}"; done; up 3
for i in 3 4 5; do agent "n$i" "r$((i % 3))" A "${flags[@]}"; done; up 6
# Step 1 keeps the store busy, and by step 30 the pin has left the ranks' buffers.
launch first n3 1 p10 20 30 "await$T/go" 40 50
within 120 said first "saved step 30" || no_setup "the first run: $(cat "$T/first")"
pin=$(saved_id first 10)
within 120 holds status "[n for n in j['nodes'] if n['hello']['name'] == 'n3' and n['usage']['disk_used'] > 4 << 20]" || no_setup "n3 wrote no copies"
# shellcheck disable=SC2012
others=$(ls "$T"/n[01245]/*/bundles/*.bundle | sed "s|$T/||; s|/.*||" | sort -u)
[ "$(wc -w <<<"$others")" = 1 ] || no_setup "the copies are spread over $others"
python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' "$T/n3" || no_setup "the shutdown"
touch "$T/go"; ended || no_setup "the first run: $(cat "$T/first")"
within 120 holds status "[n for n in j['nodes'] if n['disk_trouble']]" || no_setup "the disk is not called sick"
bundles() { find "$T"/n[01245] -name '*.bundle' | sed 's|.*/||; s|-.*||' | sort | uniq -c | awk '$1 < 2' | wc -l; }
repaired() { [ "$(bundles)" = 0 ]; }
[ -z "$CONTROL" ] || stop n3
within 20 repaired || echo "after 20 s, $(bundles) bundles have only one copy on a disk that works"
op list; op status | head -5
stop "$others"; up ${#pid[@]}
op verify "$pin" --timeout 10s
op pin "$pin" --timeout 10s && holds list "[c for c in j if c['id'] == $pin and c['state'] != 'lost' and not c['bundles_unreachable']]" && exit 0
wrong "the pin is lost"
