#!/bin/bash
# A watched program writes one restart at its end, and does not notice that a full disk cuts it short. It is tried with a label, and with a fixed name.
# Wrong: the stump is the job's only set, so it is saved and becomes durable.
# Right: the job ends with 70, and nothing is saved. With CONTROL=1 the disk has room, and the set must be saved.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run
mkdir small; mount -t tmpfs -o size="$(control && echo 4m || echo 256k)" tmpfs small || no_setup "no tmpfs"
for names in 'r.{step} r.1' 'state state'; do
  run --watch "small/${names% *}" --start-from none --check 1048576 -- sh -c "head -c 1048576 /dev/zero >small/new; mv small/new small/${names#* }" >../log 2>&1; status=$?; cat ../log
  control && [ "$status $(steps durable)" = "0 1" ] && right "the whole set is saved"
  ! control && [ "$status $(steps durable)" = "70 " ] && grep -q 'and not 1048576' ../log || wrong "status $status for $names, with the durable step $(steps durable)"
  find small -mindepth 1 -delete
done
right "refused, with nothing saved"
