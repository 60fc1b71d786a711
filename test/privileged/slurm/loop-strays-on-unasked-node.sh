#!/bin/bash
# A script of `kedge files` starts its model with a plain srun, so a rank writes its directory on a node that the save leaves out.
# In the first job that node is a spare, which then dies. In the second, an earlier launch used it, until its agent froze.
# Wrong: the save goes through without that rank's directory.
# Right (run.md, "Scripts"): it fails, and the next launch, which places its model, finishes. With CONTROL=1 every launch places it, and no spare dies.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >script.sh <<'M'
if [ $1$KEDGE_LAUNCH = used1 ]; then
  srun -N1 -n1 -w n1 sh -c 'kill -STOP $(pgrep -f "^[^ ]*kedge agent")' # only this node's processes are in sight
  sleep 600
fi
[ -z "$CONTROL" ] && mkdir strayed.$1 2>/dev/null || place='kedge launch --'
$place srun sh -c 'mkdir -p $T/local/run; echo 1 >$T/local/run/state'
if [ "$1$place" = dies ]; then touch written; until [ -e dead ]; do sleep 0.05; done; fi
kedge launch -- srun kedge files save --step 1 $T/local/run
[ -n "$place" ] || echo saved without a rank
[ $1 = dies ] || srun -N1 -n1 -w n1 sh -c 'kill -CONT $(pgrep -f "^[^ ]*kedge agent")'
M
for case in used dies; do
  rm -rf job.out "$S" "$T"/disk-n?/{kedge,run}; new_store
  submit --nodes=3 --wrap "kedge run --spares 1 -- sh -e script.sh $case; echo status \$?"
  if [ $case = dies ] && ! control; then
    within 120 test -e written || no_setup "$(show_job)"
    node_off 2; touch dead
  fi
  within 200 job_said '^status' || wrong "the job hangs: $(show_job)"
  show_job
  ! job_said '^saved without' || missed+=" $case"
  job_said '^status 0' || wrong "$case: the job did not finish"
done
[ -z "${missed:-}" ] || wrong "a save left a rank out:$missed"
right "no save left a rank out"
