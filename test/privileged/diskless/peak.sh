#!/bin/bash
# Takes about 15 s.
# Diskless nodes have exactly 2.65 times the largest state free, and one drain outlasts all the calls. With NOISE=1 the state does not compress, and they have 5.25.
# Right: no call is skipped, even after a restore, and `kedge plan` is within a tenth of the peak.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=${MIB:-512}
. "$HERE/nodes.sh.inc"
FREE=265 ratio=2
[ -z "$NOISE" ] || FREE=525 ratio=1
nodes "a0 b0" --drain-rate 100kB/s
start 0 a0:100 b0:97
must bits $((64 / ratio))
for step in 1 2 3; do must call $step; done
start 3 a0:100 b0:97
must bits $((64 / ratio)); must call 4
unlisted_drain && two_copies || wrong "the copies are not as they should be: $(op list)"
stayed_within
planned=$("$K" plan --diskless --keep 1 --nodes 2 --rack-size 1 --state "${MIB}MiB" --compression $ratio --store-rate 1MB/s --interval 1min --work 1d --json |
  python3 -c "import json, sys; print(100 * json.load(sys.stdin)['memory_bytes_per_node'] // ($MIB << 20))")
((10 * planned >= 9 * most && 10 * planned <= 11 * most)) || wrong "the plan says $planned"
right "no call was skipped, and the plan says $planned"
