#!/bin/bash
# See cut-off-allocation.sh.inc. The old rank goes on to step 4, where it names its output for the first time.
# Wrong: its own leader vouches for it, so it takes the finished output's place. Right: that stays. With CONTROL=1 the store has no fault.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
early=
. "$HERE/cut-off-allocation.sh.inc"
touch old-goes-on
judge test -e appended
