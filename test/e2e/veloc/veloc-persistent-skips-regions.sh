#!/bin/bash
# A VeloC checkpoint has a routed file and memory regions. Only the file goes to `persistent`. The job is then started with an
# empty store, which by docs/reference/veloc-scr.md restarts from that directory. VELOC_Recover_mem and VELOC_Restart_end return success,
# but no region is restored: the job goes on with the file of step 3 and the memory of step 0, and saves that mixture.
# Right (promise 3): the regions get their bytes, or a call of the restart fails.
# CONTROL=1 keeps the store.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_model.c
echo "persistent = $T/run/persistent" >cfg
cluster up --nodes 2 --racks 2
job cfg 3 both >$T/said || { cat $T/said; exit 2; }
if [ -z "$CONTROL" ]; then
  $K local down --dir $C >/dev/null; C=$T/c2
  cluster up --nodes 2 --racks 2
fi
job cfg 1 both | tee $T/said; rc=${PIPESTATUS[0]}
file=$(awk '/^rank 0 has step/ {print $5}' $T/said) memory=$(awk '/^rank 0 has .* in memory/ {print $4}' $T/said)
echo "the job exited with $rc; rank 0 restarted with step ${file:-none} in its file and step ${memory:-none} in its memory region"
[ "$rc $file $memory" = "0 3 3" ] || [ $rc = 3 -a -z "$file$CONTROL" ] # the program aborts with 3 if a call fails
