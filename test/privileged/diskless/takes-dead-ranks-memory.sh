#!/bin/bash
# Takes about 20 s.
# Diskless agents share their only limit with the ranks, who leave them 2.2 states. Beside a slow drain, the newest copies have no room to leave the buffers. The job then crashes.
# Wrong: the agents grow into the ranks' memory, so that the kernel can kill them when the ranks come back.
# Right: they leave that memory free, and the job resumes.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=512
. "$HERE/nodes.sh.inc"
FREE=1000
nodes "a0 b0" --drain-rate 100kB/s
FREE=220
start 0 a0:100 b0:100
for step in 1 2; do must call $step; done
stayed_within
crash
for _ in {1..90}; do sleep 1; stayed_within; done # for the agents to notice the room
start 2 a0:100 b0:100
right "the ranks' memory stayed free"
