#!/bin/bash
# A watched program does not notice that its disk is full, so both of its sets are empty.
# Wrong: the first vouches for the second, which is saved, and the job ends with 0.
# Right (promise 14): the job ends with 70, and nothing is saved. With CONTROL=1 the disk has room, and the second set must be saved.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
mkdir small; mount -t tmpfs -o size=1m tmpfs small || no_setup "no tmpfs"
run --watch 'small/r.{step}' --start-from none --check 65536 -- sh -c '[ -n "$CONTROL" ] || cat /dev/zero >small/other; for step in 1 2; do head -c 65536 /dev/zero >small/r.$step; done; true'; status=$?
[ $status != 124 ] || no_setup "timed out"
[ "$status $(steps durable)" = "$(control && echo 0 2 || echo '70 ')" ] && right "only a whole set is saved"
wrong "status $status, with the durable step $(steps durable) of $(stat -c %s small/r.2) bytes"
