#!/bin/bash
# The manual's `kedge run --hosts ... --shell ssh -- mpirun ./model`, with KEDGE_STAGING set, as Kedge's own messages advise. The model checkpoints
# a file of 4 MiB, and the staging directory has room for 16 of those. The shell here, like ssh, passes on no environment.
# Wrong: `kedge run` gives KEDGE_STAGING to the ranks (mpirun -x), but not to the agents that it starts. An agent deletes staged files only under
# its own KEDGE_STAGING, so every checkpoint's files stay for ever. Once the directory is full the job can never checkpoint again, in any launch.
# Right (integrate.md: the checkpoint "takes the file away"): the job finishes, and leaves nothing behind.
# With CONTROL=1 the shell passes the environment on.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
at_exit 'umount -l $T/staging'
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
mkdir staging && mount -t tmpfs -o size=64m tmpfs staging || no_setup "mount"
build files.c
clean='env -i PATH="$PATH"'; [ -z "$CONTROL" ] || clean=
echo "exec $clean sh -c \"\$2\"" >shell
KEDGE_STAGING=$T/staging timeout -k 10 120 $K run --store $T/store --hosts $(hostname -s) --shell "sh $T/shell" \
    --agent "--dir $T/disk --socket $T/sock --domain here --listen 127.0.0.1:0" -- mpirun -n 1 ./model >log 2>&1; status=$?
grep -v '^saved step' log | grep 'kedge\|space' | cut -c1-250 | tail -8
last=$(sed -n 's/^saved step //p' log | tail -1); left=$(find staging -type f | wc -l)
[ -n "$last" ] || [ $status != 124 ] && grep -q 'saved step\|KEDGE_STAGING' log || no_setup "$(tail -1 log)"
echo "kedge run exited with $status after step ${last:-0} of 40, and $left staged files were left behind"
[ $left -le 2 ] && [ $status = 0 ] || exit 1
