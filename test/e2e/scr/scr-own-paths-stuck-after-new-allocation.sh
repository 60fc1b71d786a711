#!/bin/bash
# An SCR program that makes no restart calls has fixed file names, and no settings. Step 2 is durable. Step 3 is saved and whole at its
# own paths, when the allocation ends abruptly. On other nodes the program opens its files and restarts well, from step 3.
# Every checkpoint is then refused with "this run has not restarted", in this launch and each later one until one reaches SCR_Finalize.
# Right (promise 0; "a new allocation resumes"): the job goes on from step 2 or 3, and saves.
# CONTROL=1 lets step 3 drain first.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
job 2 direct >$T/said || { cat $T/said; exit 2; }
[ -n "$CONTROL" ] || $K local freeze --dir $C store >/dev/null # so that step 3 does not drain
job 1 direct quit >$T/said || { cat $T/said; exit 2; }
[ -z "$CONTROL" ] || on kedge drain --wait >/dev/null
$K local kill --dir $C --wipe all >/dev/null; $K local kill --dir $C store >/dev/null
$K local down --dir $C >/dev/null; cluster up --nodes 2 --racks 2
for launch in 1 2 3; do job 2 direct quit; done | grep -E '^(kedge|rank 0|checkpoint)' | cut -c1-150 | tee $T/said
saved=$(grep -c succeeded $T/said)
echo "in three launches in the new allocation, $saved of 6 checkpoints were saved"
[ $saved = 6 ] && grep -Eq '^checkpoint of step (8|9) succeeded' $T/said
