#!/bin/bash
# Two scripts that were written for 0.4.0 start a program that uses the library with a plain srun, beside a spare. One has --launcher, and one names its own run.
# Wrong: ranks run on the spare too and nothing is said, so the job fails only once a node has died.
# Right (run.md, "Scripts"): each ends with 70, and the way on. CONTROL=1 uses `kedge launch`, and then they must finish.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
new_store other
export launch=${CONTROL:+kedge launch --}
cat >job.sh <<'M'
#!/bin/sh
kedge run --spares 1 --launcher -- sh -c '$launch srun ./stepper 0 2'; echo "launcher: $?"
kedge run --spares 1 --store other -- sh -c 'KEDGE_RUN=own-$$ $launch srun ./stepper 0 2'; echo "own run: $?"
M
! control || touch go
submit --nodes=3 job.sh
await job_said "launch 1"
within 120 job_said "^own run"
show_job
if control; then job_said '^launcher: 0' && job_said '^own run: 0' && right "both finished"; wrong "a right script failed"; fi
job_said '^launcher: 70' && job_said '^own run: 70' && [ "$(grep -c 'gave up.*kedge launch' job.out)" = 2 ] || wrong "ranks ran on the spare"
right "both were refused"
