#!/bin/bash
# ecFlow runs three months on a local cluster. A node dies in the first, and in the second a time limit sends SIGXCPU to the job's script and its children.
# Right: Kedge relaunches the first, ecFlow tries the second again, which resumes where it stopped, and the output has each day once.
. "$(dirname "$0")/../../lib/lib.sh" own-network own-mounts local ecflow
printf '127.0.0.1 localhost %s\n' "$(hostname)" >hosts; mount --bind hosts /etc/hosts
cluster up --nodes 4 --spares 2
export KEDGE_LOCAL_DIR=$T/k
touch hold.15 hold.45
begin_suite "STORE=$(on printenv KEDGE_STORE)" 'LAUNCH=mpirun -n 4' 'ECF_JOB_CMD=timeout --signal=XCPU 200 %ECF_JOB% >%ECF_JOBOUT% 2>&1 & echo $! >'"$T/timer"

expect 1.1 'held at step 15'
cluster kill node1
expect 1.1 'from step 10 '
rm hold.15

expect 2.1 'held at step 45'
kill -ALRM "$(cat timer)" || no_setup "no timer" # which tells it that the time is up
expect 2.2 'from step 45 '
ends_with 1.1 2.1 2.2 3.1
right "three months ran in four tries"
