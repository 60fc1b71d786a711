#!/bin/bash
# An SCR program writes processorR/field with SCR_Start_checkpoint, and at a restart also reads its neighbour's file.
# It has SCR_GLOBAL_RESTART=1, which docs/reference/veloc-scr.md gives for a program that "reads other ranks' files".
# SCR_Route_file("processor1/field") on rank 0 succeeds, and returns the path of processor0/field. Nothing is printed.
# Right (promise 3): the rank gets the file that it named.
# CONTROL=1 gives the checkpoint a name, with SCR_Start_output.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_neighbours.c
cluster up --nodes 2 --racks 2
export SCR_GLOBAL_RESTART=1
job ${CONTROL:+named} >$T/said || { cat $T/said; exit 2; }
job | tee $T/said; rc=${PIPESTATUS[0]}
wrong=$(awk '/^asked/ && $7 + 0 != $NF' $T/said | wc -l)
echo "the restart exited with $rc, and $wrong of 2 ranks were given another file than the one they named"
[ $wrong = 0 ] && [ $rc = 0 ] && [ "$(grep -c ^asked $T/said)" = 2 ]
