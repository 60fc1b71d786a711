#!/bin/bash
# Six agents start at once on a new store, in a GlusterFS volume with two bricks. That is tried 30 times.
# Wrong: they all rename a file to identity.pem, and GlusterFS deadlocks. The job never starts, and its agents cannot be killed.
#   Or two of them both create the credentials, as two leaders could an entry of the log.
# Right: each cluster comes up. With CONTROL=1 the clusters have one node.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" netfs local
. "$HERE/glusterfs.sh"
nodes=6; ! control || nodes=1
mount_nodes $nodes
for try in {1..30}; do
  C=$T/k$try
  "$K" local up --dir "$C" --store-at "$T/shared/job$try" --binary "$T/on-own-mount" --nodes $nodes >"up$try" 2>&1 &
  within 120 test -s "up$try" || wrong "cluster $try hangs: $(tail -qn 1 "$C"/logs/*)"
  wait $! || wrong "cluster $try fails: $(cat "up$try")"
  cluster down
done
right "each cluster came up"
