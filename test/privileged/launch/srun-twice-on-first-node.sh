#!/bin/bash
# A Slurm job has three nodes, of which one is a spare. Its script runs a command once on each node, in the usual way:
# kedge launch -- srun -n $SLURM_NNODES --ntasks-per-node=1.
# Wrong: the command runs twice on the first node, and the job ends with 0.
# Right: it runs at most once on each node, or is refused. CONTROL=1 has no spare.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
cat >script <<'M'
#!/bin/bash -e
kedge launch -- srun -n $SLURM_NNODES --ntasks-per-node=1 hostname >visited
kedge launch -- srun ./stepper 9 2
M
chmod +x script
submit --nodes=3 --ntasks-per-node=2 --wrap "kedge run $(control || echo --spares 1) -- ./script; echo status \$?"
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
[ -z "$(sort visited | uniq -d)" ] && right "$(grep ^status job.out), and it ran on: $(xargs <visited)"
wrong "$(grep ^status job.out), and it ran on $(sort visited | xargs)"
