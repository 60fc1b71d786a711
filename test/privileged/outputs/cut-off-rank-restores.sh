#!/bin/bash
# See cut-off-allocation.sh.inc. The old ranks restore again by themselves, so no `kedge run` looks at the output first.
# Wrong: that cuts the finished output back to step 3. Right: that stays. With CONTROL=1 the store has no fault.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
early=1
export REOPEN=1
. "$HERE/cut-off-allocation.sh.inc"
touch old-goes-on
judge test -e at-5 '||' grep -q "'a later allocation may have'" ../old
