#!/bin/bash
# A script under `kedge run --spares 1` starts its ranks with `srun --distribution=block`, and leaves their number to the job. No node fails.
# Wrong: with a distribution on its command line, srun wants a host for each task of the whole job, the spare's too. It says
# "Too few NodeNames in Slurm Hostfile", and the job is given up with 70. `cyclic` does the same, and `block:block` works.
# Right (run.md: "Each srun in it is placed"): four ranks run. CONTROL=1 leaves the option out.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
option=--distribution=block; [ -z "$CONTROL" ] || option=
echo "kedge launch -- srun $option hostname >hosts.seen" >script
submit_on_five "kedge run --store store --spares 1 -- sh script"
within 120 test -s status || no_setup "$(cat job.out)"
cat job.out
[ "$(cat status)" = 0 ] && [ "$(wc -l <hosts.seen)" = 4 ] || wrong "status $(cat status), and ranks ran on: $(xargs <hosts.seen)"
right "four ranks ran"
