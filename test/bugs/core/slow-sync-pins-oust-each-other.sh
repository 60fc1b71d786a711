#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store needs 20 s to sync a bundle, and --attempt-deadline is 10s. Every call succeeds. The job pins steps 2 and 3 while step 1 drains, and ends.
# Wrong: each drain is left for the other checkpoint's just before its sync ends, for ever. Neither pin becomes durable.
# Right (promise 13): both do. With CONTROL=1 the sync takes 5 s. With ASK=1, `kedge drain --wait` runs meanwhile. With PLAIN=1, step 3 is no pin.
# Needs: libfuse3-dev fuse3 pkg-config
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
read -ra fuse < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$d/cachingfs" "$here/cachingfs.c" "${fuse[@]}" || nope "libfuse3-dev"
mkdir "$d/backing" "$d/mount"; : >"$d/synced"
takes=${SYNC:-20}; [ -z "$CONTROL" ] || takes=5
"$d/cachingfs" "$d/backing" "$d/mount" "$takes" 2>/dev/null &
trap 'umount -l "$d/mount"; finish' EXIT
within 20 mountpoint -q "$d/mount" || nope "FUSE"
export KB=2048 HOME=$d; store=$d/mount/store
for i in 0 1; do agent "n$i" "r$i" A --attempt-deadline "${DEADLINE:-10s}"; done; up 2
last=p3; [ -z "$PLAIN" ] || last=3
run first "n0 n1" 1 p2 $last || nope "the run: $(cat "$d/first")"
[ -z "$ASK" ] || { op drain --wait --timeout 900s >"$d/drain" 2>&1 & }
durable() { holds list "all(c['state'] == 'durable' for c in j if c['pinned'])"; }
begun() { op events | grep -c '"drain"'; }
over() { durable || [ "$(begun)" -ge 8 ]; }
within 900 over || nope "too few drains"
op list
durable && exit 0
echo "the job has ended, $(begun) drains were begun, the store synced $(wc -l <"$d/synced") bundles without an error, and the pins are not durable"
exit 1
