#!/bin/bash
# A VeloC program in file mode has `persistent = persistent`, and routes the same original name at each version.
# At version 3 the user branches the experiment: `cp -a` of the run directory and of the store. The first job goes on to version 8.
# The branch then restarts from its version 3, and reads the FIRST job's file of version 8: the links in its `persistent`
# directory are absolute, and a file that is newer than its link is taken for an edit. The branch's own state.N still hold step 3.
# Right (promise 3; "A copy of the store counts as a job of its own"): the branch gets version 3's bytes.
# CONTROL=1 does not run the first job on.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_model.c
echo "persistent = persistent" >cfg
cluster up --nodes 2 --racks 2 --plain-store
job cfg 3 >$T/said || { cat $T/said; exit 2; }
$K local down --dir $C >/dev/null
mkdir -m 700 $T/c2; cp -a $C/store $T/c2/store; cp -a $T/run $T/branch
if [ -z "$CONTROL" ]; then
  cluster up --nodes 2 --racks 2 --plain-store
  job cfg 5 >$T/said || { cat $T/said; exit 2; }
fi
C=$T/c2; cd $T/branch
cluster up --nodes 2 --racks 2 --plain-store
job cfg 0 | tee $T/said
got=$(sed -n 's/^rank . has step \([0-9]*\) from version \([0-9]*\)/\1 from version \2,/p' $T/said | xargs)
echo "the branch's state.0 holds step $(cat state.0), and its ranks got the bytes of step: ${got:-none, the restart was refused}"
[ "$got" = "3 from version 3, 3 from version 3," ]
