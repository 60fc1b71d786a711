#!/bin/bash
# A job ends with an output at its checkpoint's paths, and is later launched with the wrong store, which is empty.
# The prefix no longer shows a campaign, so the job starts afresh and writes over the result. Release 0.3.0 refused.
# Right: SCR_Init fails. CONTROL=1 leaves the output out.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
last=(output final state); control && last=()
must restart state checkpoint step9 state "${last[@]}"
before=$(cat state.0)
cluster down; rm -rf "$T/k"; cluster up --nodes 2 --racks 2
scr restart state checkpoint step1 state
[ "$(cat state.0)" = "$before" ] || wrong "$before was replaced by $(cat state.0)"
grep -q 'Check the store' "$T/said" || wrong "the launch was not told why"
right "the launch was refused"
