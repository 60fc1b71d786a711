#!/bin/bash
# Takes about 15 s.
# Diskless nodes have 2.65 states free, but one rack has five and the other has one, which cannot take all of their copies.
# Wrong: the job saves through the store, and its status does not say so.
# Right: it says so, with the cost and the cause.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 a1 a2 a3 a4 b0"
start 0 a{0..4}:100 b0:100
step=0
saves() { try call $((++step)); }
within 120 saves || wrong "nothing is saved: $(cat "$T/answers")"
within 120 noted "saves through the store" && noted "more equal numbers" || wrong "the operator is not told: $(op status)"
right "the status says how the job saves"
