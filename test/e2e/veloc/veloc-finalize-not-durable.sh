#!/bin/bash
# A VeloC job saves its last version, 3, and ends before that has drained. The next launch restarts from it, has no step left, and calls
# VELOC_Finalize(1), which returns success at once. Version 3 is not durable, and when the nodes go, the job is back at version 2.
# SCR_Finalize shares the code.
# Right (veloc.h: "Waits until the last checkpoint is saved, and with drain until it is durable"): it waits.
# CONTROL=1 lets the second launch take one more checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_model.c
cluster up --nodes 2 --racks 2 -- --drain-rate 500KB/s
job "" 2 >$T/said && job "" 1 big quit >$T/said || { cat $T/said; exit 2; }
job "" $([ -n "$CONTROL" ] && echo 1 || echo 0) >$T/said; rc=$?
cat $T/said; on kedge list
$K local kill --dir $C --wipe all >/dev/null; $K local down --dir $C >/dev/null
cluster up --nodes 2 --racks 2
version=$(job "" 0 | awk '/^rank 0/ {print $NF}')
echo "the launch that called VELOC_Finalize(1) at version 3 or later exited with $rc; a new allocation restarts from version ${version:-none}"
[ $rc = 0 ] && [ "${version:-0}" -ge 3 ]
