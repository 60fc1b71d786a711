#!/bin/bash
# Takes about 15 s.
# Diskless nodes have 2.65 states free. For a while the state does not compress.
# Right: the job saves through the store meanwhile, and then in two domains again.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265 step=1
saves() { try call $((++step)); }
nodes "a0 b0"
start 0 a0:100 b0:97
must call 1
must bits 64
saves || saves || wrong "no save: $(cat "$T/answers")"
noted "saves through the store" && [[ $(steps durable) == *$step ]] || wrong "not through the store: $(op status)"
must bits 32
must call 10; must call 11
! noted "store" && two_copies && holds status "all(n.get('partners') for n in j['nodes'])" || wrong "still through the store: $(op status)"
stayed_within
right "the job saved all along"
