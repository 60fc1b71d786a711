#!/bin/bash
# Takes about 15 s.
# A diskless node holds more of each checkpoint than the average, while its partner has room to spare.
# Wrong: it keeps the one copy of its bundle in the drain too, and so skips calls until the drain ends.
# Right: the partner keeps that copy, and no call is skipped.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/lumpy.sh.inc"
for step in 3 4; do must call $step; done
right "no call was skipped"
