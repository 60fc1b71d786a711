#!/bin/bash
# A job's script finds srun by its real path, as `readlink -f`, realpath and Python's Path.resolve() do.
# Since 1f8d6315 that is kedge itself, which takes srun's arguments for its own: `unknown command "hostname" for "kedge"`. The same holds for sbatch.
# It also links to srun under another name.
# Right: the steps run, as they did before. CONTROL=1 does not resolve the path.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job" || no_setup
finish() { within 120 grep -qs '^status' job.out; cat job.out; }
resolve="readlink -f"; [ -z "$CONTROL" ] || resolve="echo"
printf '#!/bin/bash -e\nSRUN=$(%s "$(command -v srun)")\n$SRUN hostname >$1\nln -sf "$SRUN" go\n./go true\n' "$resolve" >model.sh; chmod +x model.sh
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --exclusive --wrap './model.sh plain; kedge run --store checkpoints --max-failures 1 -- ./model.sh kedged; echo status $?' || no_setup
finish
grep -q '^status' job.out && [ "$(wc -l <plain)" = 3 ] || no_setup
grep -q '^status 0' job.out && [ "$(wc -l <kedged)" = 3 ] && right "the step ran"
wrong "$(grep '^status' job.out)"
