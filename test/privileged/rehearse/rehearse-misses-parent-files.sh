#!/bin/bash
# A job's script makes ../results beside its working directory, and the model writes its means there. The model forgets to
# protect its running sum, so a restart gives a wrong mean.
# Wrong: the rehearsal lets the job write there, compares none of those files, and says EXACT.
# Right: any status but 0. Either the files are compared, or the job may not write them.
# CONTROL=1 writes them to ./results.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir -p case/run; cd case/run
build means.c case/run/means
results=../results
control && results=results
timeout -k 10 200 "$K" rehearse -- sh -c "mkdir -p $results && exec ./means 120 40 $results/mean" >"$T/log" 2>&1; status=$?
cat "$T/log"
case $status in
  0) wrong "$(tail -n 1 "$T/log")" ;;
  20 | 22 | 70) right "status $status" ;;
esac
no_setup "status $status"
