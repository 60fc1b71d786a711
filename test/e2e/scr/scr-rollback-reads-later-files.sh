#!/bin/bash
# An SCR program has fixed file names. Its first run ends at step 3. The job script then moves restart/ to an archive,
# and the second run goes on from Kedge's copy to step 6. The user goes back with SCR_CURRENT=step3 (`kedge rollback` does the same).
# Kedge takes the files that it placed itself for step 6 for the user's edit of step 3, and the "restart from step3" has step 6's bytes.
# Right (promise 3): the restart gets step 3's bytes.
# CONTROL=1 copies restart/ to the archive, and does not move it.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
job 3 >$T/said || { cat $T/said; exit 2; }
on kedge pin "$(kept id | awk '{print $NF}')" >/dev/null || exit 2
if [ -n "$CONTROL" ]; then cp -a restart archive-3; else mv restart archive-3; fi
job 3 >$T/said && [ "$(cat restart/state.0)" = 6 ] || { cat $T/said; exit 2; }
SCR_CURRENT=step3 job 0 | tee $T/said
got=$(sed -n 's/^rank . starts at step \([0-9]*\) from step3/\1/p' $T/said | xargs)
echo "the restart from step3 gave the ranks the bytes of steps: ${got:-none, it was refused}"
[ "$got" = "3 3" ]
