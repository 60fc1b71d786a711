#!/bin/bash
# Slurm tracks processes by cgroup, as it does by default, and so signals only the tasks themselves. A watched program of two tasks writes
# its restart file and leaves when it gets SIGUSR1. The user sends that with `scancel --signal=USR1 JOB`, as `sbatch --signal` would.
# Wrong: the first task never gets the signal, so no restart file is written and the job does not stop.
# Right: both tasks get it, and the file is saved. With CONTROL=1 Slurm uses proctrack/linuxproc.
# Needs: slurm-wlm munge iproute2 util-linux procps, and the freezer of cgroup v1.
# shellcheck disable=SC2016
groups=/sys/fs/cgroup/freezer$(sed -n 's/.*:freezer://p' /proc/self/cgroup)/${INSIDE##*/}
if [ -n "$INSIDE" ] && [ -z "$CONTROL" ]; then # Slurm sees only a group of the script's own
  TRACK=proctrack/cgroup
  mkdir -p "$groups" "$INSIDE/cgroup/freezer" && mount --bind "$groups" "$INSIDE/cgroup/freezer" || exit 2
  printf 'CgroupPlugin=cgroup/v1\nCgroupMountpoint=%s\n' "$INSIDE/cgroup" >"$INSIDE/cgroup.conf"
fi
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
control || at_exit 'within 20 find "$groups" -depth -type d -delete'
cat >model <<'M'
trap 'warned=1' USR1
touch held.$SLURM_PROCID
until [ -n "$warned" ]; do sleep 0.1; done
[ $SLURM_PROCID != 0 ] || echo 7 >restart.7
touch warned.$SLURM_PROCID
M
J=$(sbatch --parsable -n 2 -o out --wrap "$run --watch 'restart.{step}' --start-from none --check 2 -- srun sh model; echo status \$?") || no_setup "sbatch"
first_at_exit 'scancel "$J"; within 60 over "$J"'
await test -e held.0 -a -e held.1
scancel --signal=USR1 "$J" || no_setup "scancel"
await test -e warned.1
within 20 test -e warned.0 || wrong "task 1 got the signal, and task 0 did not: $(cat out)"
await grep ^status out; cat out
[ "$(steps durable)" = 7 ] || wrong "the restart file was not saved"
right "both tasks got the signal"
