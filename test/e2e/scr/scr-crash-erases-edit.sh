#!/bin/bash
# An SCR job has finished at step 3. The user edits its restart files in the prefix, to 100. The next launch says that it will
# read them, and is killed inside SCR_Init, as rank 0 syncs .kedge-placed. The relaunch writes Kedge's copies over the
# edited files, and restarts from step 3. It prints nothing about that, and the edit is kept nowhere.
# Right (promise 8, "Kedge never deletes a file that it did not write"): the relaunch reads the edit.
# The script kills rank 0 at its first sync of any file, then at its second, and so on, until a launch gets through its restart.
# CONTROL=1 kills no launch.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" connector
packages strace
build scr_model.c
cluster up --nodes 2 --racks 2
job 3 >$T/said || { cat $T/said; exit 2; }
for rank in 0 1; do echo 100 >restart/state.$rank; done
for when in $([ -n "$CONTROL" ] && echo 10000 || seq 40); do
  timeout -k 5 110 mpirun -n 1 $K local exec --dir $C -- \
    strace -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:signal=KILL:when=$when $T/model 0 : \
    -n 1 $K local exec --dir $C -- $T/model 0 >$T/killed 2>&1
  grep -Eq 'rank 0 starts at|signal 9' $T/killed || { cat $T/killed; exit 2; }
  job 0 >$T/said
  got=$(sed -n 's/^rank . starts at step \([0-9]*\).*/\1/p' $T/said | xargs) files=$(cat restart/state.* | xargs)
  echo "the files were edited to 100; after a kill set for sync $when, the relaunch started at ${got:-no step}, and the files hold $files"
  [ "$files" = "100 100" ] && [ "$got" = "100 100" ] || { cat $T/said; exit 1; }
  grep -q 'rank 0 starts at' $T/killed && exit 0
done
exit 2
