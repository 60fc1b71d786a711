#!/bin/bash
# A script under `kedge run` exports the variables `list` and `bin` and a shell function, as `module` is one, and submits a job with no srun.
# Wrong: Kedge's stand-in for sbatch keeps its own work in shell variables of those names, so the submitted job gets a PATH in $list and a
# directory of Kedge's in $bin. Where /bin/sh is dash, it also drops every exported function.
# Right, as before that stand-in: the job gets what the script exported. CONTROL=1 runs the script without `kedge run`.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >script <<'M'
set -e
kedge launch -- srun true
export list=members.txt bin=/opt/model/bin
module() { echo loaded; }; export -f module
sbatch --nodes=1 --ntasks=1 --output=next.out next.sh
M
cat >next.sh <<'M'
#!/bin/bash
echo "list=$list bin=$bin module=$(module)" >seen.new; mv seen.new seen
M
run="kedge run --store store --spares 1 --"; [ -z "$CONTROL" ] || run=
submit_on_five "$run bash script"
within 120 test -s seen || no_setup "$(cat job.out)"
cat job.out next.out
[ "$(cat seen)" = "list=members.txt bin=/opt/model/bin module=loaded" ] || wrong "the submitted job has $(cat seen)"
right "the submitted job has what the script exported"
