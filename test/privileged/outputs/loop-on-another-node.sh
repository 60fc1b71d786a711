#!/bin/bash
# A rank writes its file of --output. On another node, what it prints goes to a loop that has written nothing yet, or srun is told to add it to that file.
# Wrong: the job saves. Right: it is refused first, but not if srun prints to the job's log. CONTROL=1 tries only that.
# Needs: slurm-wlm munge iproute2 util-linux
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network slurm
build two-ways.c
start_slurm 2
export KEDGE_AGENT_MEMORY=64MiB SLURM_MPI_TYPE=none
job() {
  mkdir "$T/job$((++jobs))"; cd "$T/job$jobs"; S=$T/store$jobs; new_store "$S"
  sbatch --nodes=2 --ntasks-per-node=1 --output=log --wrap "kedge run --store $S --max-failures 1 --output own $1; echo \$? >status" >/dev/null || no_setup "sbatch"
  within 200 test -s status || no_setup "$(cat log)"
}
far='--nodes=1 --ntasks=1 --nodelist=n1 ../model 0' loop='sort | while read -r line; do echo $line >>own; done'
control || for way in "--launcher -- bash -o pipefail -c 'srun $far | $loop'" "-- bash -o pipefail -c 'kedge launch -- srun ../model 0 | $loop'" \
  "-- srun --open-mode=append -o own ../model 0"; do
  job "$way"
  [ "$(cat status)" != 0 ] && [ ! "$(steps durable)" ] && grep -q 'passes through another process' log || wrong "$way was not refused: $(cat log)"
done
for way in "-- srun ../model 0" "-- sh -c 'kedge launch -- srun --unbuffered ../model 0'"; do
  job "$way"
  [ "$(cat status) $(xargs <own)" = "0 1 2 3" ] || wrong "$way: $(cat log)"
done
right "only the ranks with a reader were refused"
