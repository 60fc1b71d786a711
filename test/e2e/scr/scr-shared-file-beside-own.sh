#!/bin/bash
# Every rank routes a file of its own, and rank 0 also routes one that all of them open. From the second checkpoint on that gets a path
# on rank 0's node, so every checkpoint fails, and so does the restart.
# Right: the job saves again, and restarts. CONTROL=1 sets SCR_CACHE_BYPASS=1.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
control && export SCR_CACHE_BYPASS=1
files=index+state
scr restart $files checkpoint step1 $files checkpoint step2 $files checkpoint step3 $files checkpoint step4 $files
grep -q 'step1 succeeded' "$T/said" || no_setup "the first checkpoint failed"
[ "$(grep -c 'step[34] succeeded' "$T/said")" = 2 ] || wrong "the checkpoints go on failing"
scr restart $files checkpoint step5 $files || wrong "the job could not go on"
grep -q 'restarted from step4' "$T/said" || wrong "the job did not restart from step4"
right "the job saves and restarts"
