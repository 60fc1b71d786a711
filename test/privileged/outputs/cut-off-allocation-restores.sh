#!/bin/bash
# See cut-off-allocation.sh.inc. The old rank crashes, and the old `kedge run` launches it again.
# Wrong: its restore cuts the finished output back to step 3. Right: that stays. With CONTROL=1 the store has no fault.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
early=1
. "$HERE/cut-off-allocation.sh.inc"
control || kill -9 "$rank"
judge test -e at-5 '||' grep -q -e "'Checkpoint .* is'" -e "'outputs, or for the store'" ../old
