#!/bin/bash
# A watched script places its model in its first round, which is saved. Its second has a plain srun, so a rank runs on the spare. That node dies.
# Wrong: the second round's set is saved without that rank's file.
# Right (promise 14): the job is launched again, from the first round. With CONTROL=1 the script places both, and the spare lives.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >script.sh <<'M'
write() { steps=$1; shift; "$@" $HERE/write-sets $steps; }
place='kedge launch --'
if [ $KEDGE_LAUNCH = 1 ]; then
  write '1 2 3 4' $place srun
  until [ -e go ]; do sleep 0.05; done
  [ -n "$CONTROL" ] || place=
  $place srun sh -c 'touch began.$SLURM_PROCID; until [ -e dead ]; do sleep 0.05; done; for step in 5 6 7; do echo $step >$T/local/run/restart.$step; done'
  [ -n "$CONTROL" ] || sleep 600
else
  $place srun sh -c 'cat $T/local/run/restart.*'
  write '8 9' $place srun
fi
M
submit --nodes=3 --wrap "kedge run --spares 1 --max-failures 1 --watch '$T/local/run/restart.{step}' --start-from none --check 'test -s \"\$1\"' -- sh script.sh; echo status \$?"
saved() { "$K" list 2>/dev/null | grep -Eq "^ *[0-9]+ +$1 "; }
within 120 saved 2 || no_setup "$(show_job)"
touch go
last=2; control && last=1
within 120 test -e began.$last || no_setup "$(show_job)"
control || node_off 2
touch dead
decided() { saved 5 || job_said '^status|launch 2'; }
within 200 decided || wrong "the job hangs: $(show_job)"
control || ! saved 5 || wrong "a set was saved without a rank: $("$K" list; show_job)"
within 200 job_said '^status' || wrong "the job hangs: $(show_job)"
show_job
job_said '^status 0' || wrong "the job did not finish"
control || job_said 'resumed from.*step 2' || wrong "the job did not go on from its first round"
right "no set was saved without the spare's answer"
