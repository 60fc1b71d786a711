#!/bin/bash
# A job's script copies its input to each node with the usual `srun -n $SLURM_NNODES --ntasks-per-node=1 cp ...`.
# Under kedge run, an srun with no -N is placed by SLURM_HOSTFILE, which has a line for each rank. So its three tasks run on n0, n0 and n1,
# and nothing is said. The ranks of n2 read the input that an earlier job left there, and the job exits with 0.
#
# Right (R8, P0, run.md "Each srun in it is placed", "Copy any input in from the script"): one task on each node, as without Kedge.
# CONTROL=1 adds -N.
# Needs: slurm-wlm munge iproute2 util-linux, and slurm-lib.sh beside it.
: "${PREFIX:?}"
export PATH=$PREFIX/bin:$PATH:/usr/sbin
if [ $$ != 1 ]; then
  for c in slurmctld munged ip unshare kedge; do command -v $c >/dev/null || { echo "needs $c"; exit 2; }; done
  D=$(mktemp -d /var/tmp/script-srun.XXXXXX) || exit 2
  trap 'rm -rf "$D"' EXIT
  D=$D unshare --net --uts --mount --pid --fork --kill-child --mount-proc bash "$0"
  exit
fi
. "$(dirname "$0")/slurm-lib.sh"
chmod 755 "$D"; mkdir "$D/job"
start_slurm "$D" 3 || { echo "Slurm did not start"; exit 2; }
cd "$D/job" || exit 2
cat >model.sh <<E
#!/bin/bash -e
srun -n \$SLURM_NNODES ${CONTROL:+-N \$SLURM_NNODES} --ntasks-per-node=1 cp input $D/local/input
srun sh -c 'echo \$(hostname) \$(cat $D/local/input)' >\$1
E
chmod +x model.sh
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=2 --exclusive --wrap \
  'echo old >input; ./model.sh plain; echo new >input; kedge run --store checkpoints -- ./model.sh kedged; echo status $?' || exit 2
for _ in $(seq 400); do grep -qs '^status' job.out && break; sleep 0.25; done
cat job.out; sort kedged | xargs
grep -q '^status' job.out && [ "$(grep -c old plain)" = 6 ] || { echo "not set up"; exit 2; }
grep -q '^status 0' job.out && [ "$(grep -c new kedged)" = 6 ] && { echo "right: every rank read the new input"; exit 0; }
echo "WRONG: $(grep '^status' job.out), and $(grep -c old kedged) ranks read the old input"
exit 1
