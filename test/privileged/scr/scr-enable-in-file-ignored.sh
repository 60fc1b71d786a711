#!/bin/bash
# The user turns SCR off for a trial, with SCR_ENABLE=0 in .scrconf, which the real library obeys. Kedge obeys it in the environment.
# Wrong: the setting has no effect, and is not named. The trial restarts from the campaign, and its checkpoints push the campaign's out.
# Right ("settings that have no effect are named at start-up"): it is obeyed, or named. CONTROL=1 sets it in the environment.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
must restart state checkpoint campaign state
if control; then export SCR_ENABLE=0; else echo SCR_ENABLE=0 >.scrconf; fi
scr restart state checkpoint trial1 state checkpoint trial2 state checkpoint trial3 state
grep -q SCR_ENABLE ../said && right "the setting was named"
grep -q 'trial. succeeded' ../said || right "the setting was obeyed"
wrong "nothing was said, and the job's checkpoints are now: $(on "$K" list | awk 'NR > 1 {print $3}' | xargs)"
