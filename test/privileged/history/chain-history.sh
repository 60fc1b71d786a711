#!/bin/bash
# A chain of Slurm jobs saves without a pause, and hands the job on as soon as it can. The second job loses a working node while it has the job.
# Right (promises 1 to 5, and 16): the chain gets to a fourth job, and its history is sound.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm recorded
stepper_job
RACK=1 start_slurm 9
export SLURM_MPI_TYPE=none
for n in {0..8}; do note_node . "n$n" "r$n"; done
cat >job.sh <<'M'
#!/bin/sh
until [ -e "open.$SLURM_JOB_ID" ]; do sleep 0.1; done
exec kedge run --spares 1 --chain --chain-ahead 1d --agent --drain-rate=20KB/s -- srun "$T/recording-rank" . 2>"log.$SLURM_JOB_ID"
M
submit --nodes=3 --exclusive job.sh
fails() { tail -n 30 log.* | cut -c1-300; wrong "$1"; }
before=0
go_on() { within 150 has_gone_on . $before || fails "$1"; note_list .; before=$(probes .); }
for job in 1 2 3 4; do
  touch open.$job
  within 150 grep -qs ' launch 1:' log.$job || fails "job $job does not get the job"
  go_on "job $job does not save"
  ((job == 1)) || within 150 grep -q 'handed over' log.$((job - 1)) || fails "job $((job - 1)) is not released"
  if ((job == 2)); then
    victim=$(sed -n 's/.* launch [0-9]*: 2 ranks on n[0-9]*, n//p' log.2 | tail -n 1)
    wipe . "n$victim" node_off "$victim"
    scontrol update "NodeName=n$victim" State=DOWN Reason=off
    go_on "job 2 does not save on its spare"
  fi
done
scancel --batch --signal=TERM 4
within 150 grep -q 'stopped, to be resumed' log.4 || fails "job 4 does not stop"
is_sound . || fails "the history breaks a promise"
right "the history is sound"
