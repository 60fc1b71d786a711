#!/bin/bash
# A loop of `kedge files save` goes on after a failure. Its spare dies before its first save.
# Wrong: every save fails, and the job is never launched again.
# Right (run.md, "Scripts"): the next launch does without the spare, and saves. CONTROL=1 leaves the spare alone.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >script.sh <<'M'
mkdir -p state; touch began
until [ -e dead ]; do sleep 0.05; done
for step in 1 2 3; do
  echo $step >state/step
  kedge files save --step $step state || sleep 10
done
M
submit --nodes=3 --wrap "kedge run --spares 1 --max-failures 1 -- sh script.sh; echo status \$?"
within 120 test -e began || no_setup "$(show_job)"
control || node_off 2
touch dead
within 200 job_said '^status' || wrong "the job hangs: $(show_job)"
show_job
job_said '^status 0' && job_said '\(step 3\) is durable' || wrong "the job has saved nothing"
right "the job was saved"
