#!/bin/bash
# A job with --requeue starts during an outage of its store, which never ends.
# Wrong: it is requeued at once, or for ever, and holds its nodes for --node-wait each time.
# Right (slurm.md, "Requeueing"): it pauses in the queue, for longer each time, and after the last pause the user is told. With CONTROL=1 the store is back by then.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
build faultyfs.c faultyfs; mkdir back view
./faultyfs back view 2>/dev/null &
first_at_exit 'rm -f "$T/fails"; umount -l "$T/view"'
within 120 mountpoint -q view || no_setup "no FUSE"
RACK=1 start_slurm 2
stepper_job
S=$T/view/store; new_store
export KEDGE_STORE=$S SLURM_MPI_TYPE=none
# The test cuts each pause short, so this shows the job the length that the file names.
mkdir bin
cat >bin/scontrol <<M
#!/bin/bash
set -o pipefail
$(command -v scontrol) "\$@" | sed -E "s/SubmitTime=[0-9]+ EligibleTime=[0-9]+/SubmitTime=1000 EligibleTime=\$((1000 + \$(cat $PWD/paused)))/"
M
chmod +x bin/scontrol
echo 0 >paused; touch "$T/fails"
submit --nodes=2 --wrap "PATH=$PWD/bin:\$PATH exec kedge run --requeue --node-wait 2s --notify 'echo \$KEDGE_EVENT >>told' -- srun ./stepper 9 1"
field() { SLURM_TIME_FORMAT=%s scontrol show job "$J" | sed -n "s/.*\\b$1=\\([^ ]*\\).*/\\1/p"; }
waits_after() { [ "$(job_state) $(field Restarts)" = "PENDING $1" ]; }
for restart in 1:300 2:900; do
  within 120 waits_after "${restart%:*}" || wrong "it was not requeued: $(show_job)"
  pause=$(($(field EligibleTime) - $(field SubmitTime))) wanted=${restart#*:}
  ((pause > wanted - 150 && pause < wanted + 150)) || wrong "it pauses for $pause s, and not for $wanted: $(show_job)"
  [ ! -s told ] || wrong "the job is queued, and the user has heard: $(cat told)"
  if [ "$wanted" = 300 ]; then echo "$pause"; else echo $((12 * 3600)); ! control || rm "$T/fails"; fi >paused
  sleep 3 # Started at once, a requeued job often fails before its script begins.
  scontrol update JobId="$J" StartTime=now
done
within 120 eval 'test -s told || waits_after 3'
show_job
[ "$(cat told 2>/dev/null)" = "$(control && echo finished || echo cannot-start)" ] && ! waits_after 3 || wrong "the job is $(job_state), and the user has heard: $(cat told)"
right "the pauses grew, and the user has heard: $(cat told)"
