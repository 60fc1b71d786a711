#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store takes a bundle's bytes at once and needs 40 s to sync them, as a busy store or one with a write-back cache does. Every call succeeds.
# Wrong: the leader ends each drain after 30 s for making "no progress", the synced file is thrown away, and the next try fares the same. Nothing ever becomes durable.
# Right (promise 13, and the brief's slow store): the checkpoint becomes durable. With CONTROL=1 the sync takes 20 s.
# Needs: libfuse3-dev fuse3 pkg-config
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
read -ra fuse < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$d/cachingfs" "$here/cachingfs.c" "${fuse[@]}" || nope "libfuse3-dev"
mkdir "$d/backing" "$d/mount"; : >"$d/synced"
takes=40; [ -z "$CONTROL" ] || takes=20
"$d/cachingfs" "$d/backing" "$d/mount" $takes 2>/dev/null &
trap 'umount -l "$d/mount"; finish' EXIT
within 20 mountpoint -q "$d/mount" || nope "FUSE"
export KB=2048 HOME=$d; store=$d/mount/store
for i in 0 1; do agent "n$i" "r$i" A; done; up 2
run first "n0 n1" 1 || nope "the run: $(cat "$d/first")"
durable() { holds list "j[-1]['state'] == 'durable'"; }
over() { durable || [ "$(wc -l <"$d/synced")" -ge 8 ]; }
within 600 over || nope "the store has synced too few files"
durable && exit 0
op status
echo "the store has synced each of the two bundles four times without an error, and the checkpoint is not durable"
exit 1
