#!/bin/bash
# Diskless nodes have 2.65 states free. A pin is durable, and then the store goes down, so that it cannot be read back.
# Right: the pin keeps one copy in the drain's place, and every call is saved.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0"
start 0 a0:100 b0:97
must pin 1; must durable 1
mv "$S" "$S.away"
for step in 2 3 4 5 6 7; do must call $step; done
start 7 a0:100 b0:97
must call 8
stayed_within
right "the job saves and resumes without the store"
