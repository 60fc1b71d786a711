#!/bin/bash
# In a job of three nodes and six tasks, a script starts two tasks of two cores each, and one task on the second node.
# Wrong: under kedge run the first does not start, and the second runs on the first node.
# Right (R8): both run where they do without Kedge. CONTROL=1 starts a task on each node instead.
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
steps=("-n 2 -c 2" "-n 1 -r 1"); [ -z "$CONTROL" ] || steps=("-N 3 -n 3")
{ echo '#!/bin/bash'; printf 'srun %s printenv SLURMD_NODENAME | sort >>$1\n' "${steps[@]}"; } >model.sh; chmod +x model.sh
sbatch -Q -o job.out --nodes=3 --ntasks=6 --exclusive --wrap './model.sh plain; kedge run --store checkpoints --max-failures 1 -- ./model.sh kedged; echo status $?' || exit 2
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 3 ] || { echo "not set up"; exit 2; }
cmp -s plain kedged && { echo "right: the tasks ran where they do without Kedge"; exit 0; }
echo "WRONG: they ran on $(xargs <kedged), and not on $(xargs <plain)"; exit 1
