#!/bin/bash
# A node's agent freezes, so the next launch does without it. That launch's plain srun still puts a rank there, and the node then dies.
# Wrong: `kedge files save` goes through without that rank's directory. Right: it fails. With CONTROL=1 the node lives.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
cat >script.sh <<'M'
case $KEDGE_LAUNCH in
1) srun -N1 -n1 -w n1 sh -c 'kill -STOP $(pgrep -f "^[^ ]*kedge agent")' ;; # only this node's processes are in sight
2) srun sh -c 'mkdir -p $T/local/run; echo 1 >$T/local/run/state'
  touch written; until [ -e dead ]; do sleep 0.05; done
  kedge launch -- srun kedge files save --step 1 $T/local/run
  echo saved without a rank ;;
esac
sleep 600
M
submit --nodes=3 --wrap "kedge run --spares 1 -- sh -e script.sh"
within 120 test -e written || no_setup "$(show_job)"
control || node_off 1
touch dead
within 200 job_said '^saved without|launch 3' || no_setup "the job hangs: $(show_job)"
! job_said '^saved without' || wrong "a save left a rank out: $(show_job)"
right "no save left a rank out"
