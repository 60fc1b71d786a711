#!/bin/bash
# The store needs 20 s to sync a bundle, and --attempt-deadline is 10s. Every call succeeds. The job pins steps 2 and 3 while step 1 drains, and ends.
# Wrong: each drain is left for the other checkpoint's just before its sync ends, for ever. Neither pin becomes durable.
# Right (promise 13): both do. With CONTROL=1 the sync takes 5 s. With ASK=1, `kedge drain --wait` runs meanwhile. With PLAIN=1, step 3 is no pin.
# Needs: libfuse3-dev fuse3 pkg-config
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
build cachingfs.c cachingfs
mkdir "$T/backing" "$T/mount"; : >"$T/synced"
takes=${SYNC:-20}; [ -z "$CONTROL" ] || takes=5
"$T/cachingfs" "$T/backing" "$T/mount" "$takes" 2>/dev/null &
at_exit 'umount -l "$T/mount"'
within 120 mountpoint -q "$T/mount" || no_setup "FUSE"
export KB=2048 HOME=$T; S=$T/mount/store
for i in 0 1; do agent "n$i" "r$i" A --attempt-deadline "${DEADLINE:-10s}"; done; up 2
last=p3; [ -z "$PLAIN" ] || last=3
play first "n0 n1" 1 p2 $last || no_setup "the run: $(cat "$T/first")"
[ -z "$ASK" ] || { op drain --wait --timeout 900s >"$T/drain" 2>&1 & }
durable() { holds list "all(c['state'] == 'durable' for c in j if c['pinned'])"; }
begun() { op events | grep -c '"drain"'; }
over() { durable || [ "$(begun)" -ge 8 ]; }
within 900 over || no_setup "too few drains"
op list
durable && exit 0
wrong "the job has ended, $(begun) drains were begun, the store synced $(wc -l <"$T/synced") bundles without an error, and the pins are not durable"
