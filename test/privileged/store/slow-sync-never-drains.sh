#!/bin/bash
# The store takes a bundle's bytes at once and needs 40 s to sync them, as a busy store or one with a write-back cache does. Every call succeeds.
# Wrong: the leader ends each drain after 30 s for making "no progress", the synced file is thrown away, and the next try fares the same. Nothing ever becomes durable.
# Right (promise 13): the checkpoint becomes durable. With CONTROL=1 the sync takes 20 s.
# Needs: libfuse3-dev fuse3 pkg-config
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
build cachingfs.c cachingfs
mkdir "$T/backing" "$T/mount"; : >"$T/synced"
takes=40; [ -z "$CONTROL" ] || takes=20
"$T/cachingfs" "$T/backing" "$T/mount" $takes 2>/dev/null &
at_exit 'umount -l "$T/mount"'
within 120 mountpoint -q "$T/mount" || no_setup "FUSE"
export KB=2048 HOME=$T; S=$T/mount/store
for i in 0 1; do agent "n$i" "r$i" A; done; up 2
play first "n0 n1" 1 || no_setup "the run: $(cat "$T/first")"
durable() { holds list "j[-1]['state'] == 'durable'"; }
over() { durable || [ "$(wc -l <"$T/synced")" -ge 8 ]; }
within 600 over || no_setup "the store has synced too few files"
durable && exit 0
op status
wrong "the store has synced each of the two bundles four times without an error, and the checkpoint is not durable"
