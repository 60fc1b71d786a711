#!/bin/bash
# A job has `--nodes=3 --ntasks=5`, and its script caps the nodes with `srun --ntasks-per-node=2`. Slurm starts the job's 5 tasks, and so did Kedge.
# Since 11234c9b it starts 6, says nothing, and exits with 0. (PER=1 starts 3, so two tasks' work is left undone. PER=4 does not start.)
# Right (R8; run.md "Each srun in it is spread over the nodes"): as many ranks as without Kedge. CONTROL=1 leaves the option out.
# Needs: slurm-wlm munge iproute2 util-linux, and slurm-lib.sh beside it.
: "${PREFIX:?}"
export PATH=$PREFIX/bin:$PATH:/usr/sbin
if [ $$ != 1 ]; then
  for c in slurmctld munged ip unshare kedge; do command -v $c >/dev/null || { echo "needs $c"; exit 2; }; done
  D=$(mktemp -d /var/tmp/script-srun.XXXXXX) || exit 2
  trap 'rm -rf "$D"' EXIT
  D=$D unshare --net --uts --mount --pid --fork --kill-child --mount-proc bash "$0"
  exit
fi
. "$(dirname "$0")/slurm-lib.sh"
chmod 755 "$D"; mkdir "$D/job"
start_slurm "$D" 3 || { echo "Slurm did not start"; exit 2; }
cd "$D/job" || exit 2
finish() { for _ in $(seq 400); do grep -qs '^status' job.out && break; sleep 0.25; done; cat job.out; }
option=--ntasks-per-node=${PER:-2}; [ -z "$CONTROL" ] || option=
printf '#!/bin/bash -e\nsrun %s printenv SLURM_PROCID >$1\n' "$option" >model.sh; chmod +x model.sh
sbatch -Q -o job.out --nodes=3 --ntasks=5 --exclusive --wrap './model.sh plain; kedge run --store checkpoints -- ./model.sh kedged; echo status $?' || exit 2
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 5 ] || { echo "not set up"; exit 2; }
[ "$(wc -l <kedged)" = 5 ] && { echo "right: 5 ranks"; exit 0; }
echo "WRONG: $(grep '^status' job.out), with $(wc -l <kedged) ranks for Slurm's 5"; exit 1
