#!/bin/bash
# A job under --hang-after 10s calls Kedge for longer than that, and then hangs. Its next launch calls for as long again, and finishes.
# Right: the hang costs one relaunch, and no healthy launch is ended.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
KB=16 run --ranks 2 --hang-after 10s -- sh -c '[ $KEDGE_LAUNCH = 1 ] && exec ../rank upto40 sleep600; exec ../rank upto80' >../log 2>&1 || wrong "status $?: $(tail ../log)"
grep -v '^rank . saved' ../log
[ "$(grep -c ' launch [0-9]*: ' ../log)" = 2 ] && grep -q 'no rank has called Kedge' ../log && grep -q '^rank 0 restored step 40' ../log || wrong "the launches differ"
