#!/bin/bash
# A watched program writes one restart at its end, and does not notice that a full disk cuts it short. The disk has room again by the time that it exits.
# Wrong: the stump is the job's only set, so it is saved, and the job ends with 0.
# Right (promise 14): nothing is saved. With CONTROL=1 the disk has room, and the set must be saved.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
mkdir small; mount -t tmpfs -o size="$(control && echo 4m || echo 1m)" tmpfs small || no_setup "no tmpfs"
head -c 524288 /dev/zero >small/other
run --watch 'small/r.{step}' --start-from none --check 1048576 -- sh -c 'head -c 1048576 /dev/zero >small/r.1; rm small/other'; status=$?
[ $status != 124 ] || no_setup "timed out"
[ "$status $(steps durable)" = "$(control && echo 0 1 || echo '70 ')" ] && right "only a whole set is saved"
wrong "status $status, with the durable step $(steps durable) of $(stat -c %s small/r.1) bytes"
