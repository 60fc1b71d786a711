#!/bin/bash
# A script under `kedge run` submits a smaller job, as one does to post-process a segment or to run the next.
# That job inherits the variables with which Kedge places the script's own sruns, and its srun fails.
#
# Right: the submitted job runs on its own nodes. CONTROL=1 runs the script without `kedge run`.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >script <<'M'
set -e
kedge launch -- srun true
PATH=/usr/local/bin:$PATH:$PATH sbatch --nodes=2 --ntasks=2 --output=next.out --wrap 'echo "$PATH" >path; srun hostname >hosts.next; echo $? >status.next'
M
run="kedge run --store store --spares 1 --"; [ -z "$CONTROL" ] || run=
submit_on_five "$run sh script"
within 120 test -s status.next || no_setup "$(cat job.out)"
cat job.out next.out
[ "$(cat status.next)" = 0 ] && [ "$(sort -u hosts.next | wc -l)" = 2 ] || wrong "the submitted job's srun ended with $(cat status.next), and ran on: $(xargs <hosts.next)"
! grep -q kedge-run- path || wrong "the submitted job still has Kedge's srun on its PATH"
right "the submitted job ran on its own nodes"
