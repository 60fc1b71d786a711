#!/bin/bash
# A watched script keeps its files on the nodes. Its spare, which has a lookout, loses its power after the first save.
# Right (run.md, "Scripts"): a second launch does without it, and saves the last set. That counts as no crash. CONTROL=1 leaves the spare alone.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >model.sh <<'M'
steps='1 2 3 4'
[ $KEDGE_LAUNCH = 1 ] || { cat $T/local/run/restart.2; steps='3 4'; }
$HERE/write-sets $steps
until [ -e go ]; do sleep 0.05; done
echo 5 >$T/local/run/restart.5
M
submit --nodes=3 --wrap "kedge run --spares 1 --max-failures 1 --watch '$T/local/run/restart.{step}' --start-from none --check 'test -s \"\$1\"' -- sh -c 'kedge launch -- srun sh model.sh'; echo status \$?"
saved() { "$K" list 2>/dev/null | grep -Eq '^ *[0-9]+ +2 '; }
within 120 saved || no_setup "$(show_job)"
control || node_off 2
touch go
within 200 job_said '^status' || wrong "the job hangs: $(show_job)"
show_job
job_said '^status 0' && job_said '\(step 5\) is durable' && ! job_said 'launch 3' || wrong "the spare's death has cost more than one launch"
right "the job went on"
