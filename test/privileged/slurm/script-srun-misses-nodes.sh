#!/bin/bash
# A job's script copies its input to each node with the usual `srun -n $SLURM_NNODES --ntasks-per-node=1 cp ...`.
# Under kedge run, an srun with no -N is placed by SLURM_HOSTFILE, which has a line for each rank. So its three tasks run on n0, n0 and n1,
# and nothing is said. The ranks of n2 read the input that an earlier job left there, and the job exits with 0.
#
# Right (run.md "Each srun in it is placed", "Copy any input in from the script"): one task on each node, as without Kedge.
# CONTROL=1 adds -N.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
cat >model.sh <<E
#!/bin/bash -e
kedge launch -- srun -n \$SLURM_NNODES ${CONTROL:+-N \$SLURM_NNODES} --ntasks-per-node=1 cp input $T/local/input
kedge launch -- srun sh -c 'echo \$(hostname) \$(cat $T/local/input)' >\$1
E
chmod +x model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=2 --exclusive --wrap \
  'echo old >input; ./model.sh plain; echo new >input; kedge run --store checkpoints -- ./model.sh kedged; echo status $?' || no_setup
within 120 grep -qs '^status' job.out
cat job.out; sort kedged | xargs
grep -q '^status' job.out && [ "$(grep -c old plain)" = 6 ] || no_setup
grep -q '^status 0' job.out && [ "$(grep -c new kedged)" = 6 ] && right "every rank read the new input"
wrong "$(grep '^status' job.out), and $(grep -c old kedged) ranks read the old input"
