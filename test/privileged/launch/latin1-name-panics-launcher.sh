#!/bin/bash
# A job runs in a directory whose name is in Latin-1. Its program cannot be started, as if it were built for another processor.
# Wrong: `kedge run` dies of a Go panic, and does not say why the job failed. Any other error that names such a path does the same.
# Right: it gives the error.
# CONTROL=1: the directory's name is ASCII.
. "$(dirname "$0")/../../lib/lib.sh" run
name=$'donn\xe9es'; ! control || name=donnees
mkdir "$name"; cd "$name" || exit
head -c 64 /dev/zero >model; chmod +x model
run -- "$PWD/model" >log 2>&1; status=$?
head -n 20 log
! grep -aq '^panic' log || wrong "status $status: $(grep -a '^panic' log)"
right "status $status"
