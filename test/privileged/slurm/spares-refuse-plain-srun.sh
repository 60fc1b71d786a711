#!/bin/bash
# A script starts a program that uses the library, with a plain srun, and hides its status.
# Wrong: with --spares it runs, on the spare too, and would fail only once a node had died.
# Right (run.md, "Scripts"): it is refused at its first launch, with the way on. It runs with `kedge launch`, and unchanged without spares.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
new_store other
cat >job.sh <<'M'
#!/bin/sh
kedge run --spares 1 -- sh -c 'srun ./stepper -1 2 || true' >refused 2>&1; echo "plain: $?"
kedge run --spares 1 -- sh -c 'kedge launch -- srun ./stepper -1 2'; echo "launched: $?"
kedge run --store other -- sh -c 'srun ./stepper -1 2'; echo "no spares: $?"
M
submit --nodes=3 job.sh
within 200 job_said '^no spares' || no_setup "$(show_job)"
cat refused; show_job
job_said '^plain: 70' && grep -q 'gave up.*kedge launch' refused && ! grep -qE 'launch 2|saved step' refused || wrong "the plain srun was not refused at once"
job_said '^launched: 0' && job_said '^no spares: 0' && [ "$(grep -c '(step 2) is durable' job.out)" = 2 ] || wrong "a right script failed"
right "only the plain srun beside a spare was refused"
