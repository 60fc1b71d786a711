#!/bin/bash
# A watched script starts its model with a plain srun, so its third rank runs on the spare. That node dies before the first set is saved.
# Wrong: the set is saved without that rank's file.
# Right (promise 14): nothing of that launch is saved, and the next, which places its model, does not wait for the spare. CONTROL=1 places both.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >model.sh <<'M'
mkdir -p $T/local/run
$HERE/write-sets 1 2
touch wrote.$SLURM_PROCID
until [ -e dead ]; do sleep 0.05; done
echo 3 >$T/local/run/restart.3
[ $KEDGE_LAUNCH != 1 ] || sleep 600
M
cat >script.sh <<'M'
kedge launch -- srun mkdir -p $T/local/run
[ "$KEDGE_LAUNCH$CONTROL" = 1 ] || place='kedge launch --'
$place srun sh model.sh
M
submit --nodes=3 --wrap "kedge run --spares 1 --max-failures 1 --watch '$T/local/run/restart.{step}' --start-from none --check 4 -- sh script.sh; echo status \$?"
last=2; control && last=1
within 120 test -e wrote.$last || no_setup "$(show_job)"
node_off 2; touch dead
saved() { "$K" list 2>/dev/null | grep -Eq '^ *[0-9]+ +[12] '; }
decided() { saved || job_said '^status|launch 2'; }
within 200 decided || wrong "the job hangs: $(show_job)"
job_said 'launch 2' || wrong "the launch was not begun again: $("$K" list; show_job)"
within 200 job_said '^status' || wrong "the job hangs: $(show_job)"
show_job
job_said '^status 0' && job_said '\(step 3\) is durable' && ! job_said 'resumed from' || wrong "the job did not go on from its start"
right "no set was saved without the spare's answer"
