#!/bin/bash
# An SCR job with SCR_FLUSH=1 has a directory for each checkpoint. It goes wrong at step 3. The user rolls back to step 2 and tries
# again, with the same result. The user rolls back once more, and this time edits step2/state.R, the newest checkpoint's files.
# The restart reads Kedge's unedited copy and says nothing, because the second try has written over step3/.
# Right ("If you edit the newest checkpoint's file at its original path, the restart reads that and says so").
# CONTROL=1 leaves the second try out.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
export SCR_FLUSH=1
job 2 dated >$T/said || { cat $T/said; exit 2; }
good=$(kept id | awk '{print $NF}'); on kedge pin $good >/dev/null || exit 2
for try in 1 $([ -n "$CONTROL" ] || echo 2); do
  job 1 dated >$T/said && on kedge rollback $good >/dev/null || { cat $T/said; exit 2; }
done
echo 222 | tee step2/state.0 >step2/state.1
job 0 dated | tee $T/said
got=$(sed -n 's/^rank . starts at step \([0-9]*\).*/\1/p' $T/said | xargs)
echo "step2's files were edited to 222; the restart read ${got:-nothing} and printed $(grep -c ^kedge $T/said) lines; the files now hold $(cat step2/* | xargs)"
[ "$got" = "222 222" ] && grep -q ^kedge $T/said && [ "$(cat step2/state.? | xargs)" = "222 222" ]
