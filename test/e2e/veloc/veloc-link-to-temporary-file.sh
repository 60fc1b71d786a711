#!/bin/bash
# A VeloC program in file mode has a `persistent` directory and one original name. It crashes while rank 0 renames version 3 into place,
# which leaves that version's link pointing at the temporary file state.0.kedge-new-0. The relaunch reuses that name for version 4,
# and crashes before 4 is saved. The next restart takes the temporary file for the user's edit of version 3:
# rank 0 gets the bytes of version 4, which was never saved, and rank 1 those of version 3. The restart succeeds.
# Right (promise 3): both ranks get version 3's bytes.
# CONTROL=1 leaves the first crash out.
. "$(dirname "$0")/../../lib/lib.sh" connector
cc -shared -fPIC -o $T/slow.so "$PROGRAMS/slow_rename.c" || exit 2
build veloc_model.c
echo "persistent = $T/run/persistent" >cfg
cluster up --nodes 2 --racks 2
if [ -n "$CONTROL" ]; then job cfg 3 >$T/said; else
  timeout -k 5 110 mpirun -n 2 $K local exec --dir $C -- env LD_PRELOAD=$T/slow.so SLOW_PATH=$(pwd -P)/state.0 SLOW_AFTER=2 $T/model cfg 3 >$T/said 2>&1 &
  for _ in $(seq 12000); do [ "$(cat state.1 2>/dev/null)" = 3 ] && break; sleep 0.01; done; sleep 0.5
  $K local kill --dir $C all >/dev/null; wait; $K local start --dir $C all >/dev/null || exit 2
fi
KEDGE_LAUNCH=1 job cfg 1 die=4 >$T/said; grep -q 'rank 0 has step 3 from version 3' $T/said || { cat $T/said; exit 2; }
job cfg 0 | tee $T/said
got=$(grep '^rank . has step' $T/said | sort | awk '{print $5}' | xargs)
echo "the restart from version 3 gave the ranks the bytes of steps: ${got:-none, it was refused}"
[ "$got" = "3 3" ]
