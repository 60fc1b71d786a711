#!/bin/bash
# A job's script finds srun by its real path, as `readlink -f`, realpath and Python's Path.resolve() do.
# Since 1f8d6315 that is kedge itself, which takes srun's arguments for its own: `unknown command "hostname" for "kedge"`. The same holds for sbatch.
# It also links to srun under another name.
# Right (R8): the steps run, as they did before. CONTROL=1 does not resolve the path.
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
resolve="readlink -f"; [ -z "$CONTROL" ] || resolve="echo"
printf '#!/bin/bash -e\nSRUN=$(%s "$(command -v srun)")\n$SRUN hostname >$1\nln -sf "$SRUN" go\n./go true\n' "$resolve" >model.sh; chmod +x model.sh
sbatch -Q -o job.out --nodes=3 --exclusive --wrap './model.sh plain; kedge run --store checkpoints --max-failures 1 -- ./model.sh kedged; echo status $?' || exit 2
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 3 ] || { echo "not set up"; exit 2; }
grep -q '^status 0' job.out && [ "$(wc -l <kedged)" = 3 ] && { echo "right: the step ran"; exit 0; }
echo "WRONG: $(grep '^status' job.out)"; exit 1
