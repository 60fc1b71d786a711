#!/bin/bash
# A job's output is on GlusterFS, with its default settings. `kedge run` and the rank have a client each. The rank is killed twice, and its third launch soon finishes.
# Wrong: as in short-launch-unnames-output, `kedge run` makes the finished output a cut, leaves nothing at its name, and exits with 0.
# Right (promise 15): each step once, in each of twenty allocations. CONTROL=1 has no kills.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs run
. "$HERE/diarist.sh.inc"
. "$ROOT/test/privileged/netstore/glusterfs.sh"
mount_nodes 1
cd "$T/shared"
export HOW=path
for last in $(seq 10 5 105); do
  control || { kill_at 1.0.$((last - 3)); kill_at 2.0.start; }
  run --ranks 1 -- unshare --mount sh -c 'mount --bind "$T/mounts/of/node0" "$T/shared" && cd "$T/shared" && exec "$T/model" "$1"' - $last || wrong "status $?"
  within 10 is_whole $last rows.0 2>/dev/null || wrong "status 0 at step $last, and the directory has: $(ls -A | paste -sd' ')"
done
right "each step is there once"
