#!/bin/bash
# Two `kedge run`s of one rank each run at once in a Slurm job of five nodes, with no --ensemble.
#
# Right: they do not share a node while others are idle.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
unset KEDGE_AGENT_SOCKET # each node has an agent for each store
new_store a; new_store b
cat >rank <<'END'
echo "$SLURMD_NODENAME" >"$1.node"
until [ -s a.node ] && [ -s b.node ]; do sleep 0.1; done
END
submit_on_five "for m in a b; do kedge run --store \$m --spares 1 -- srun -n 1 sh rank \$m & done; wait"
within 200 test -s status || no_setup "the job did not end: $(cat job.out)"
cat job.out
[ "$(sort -u a.node b.node | wc -l)" = 2 ] || grep 'takes the place' job.out || wrong "they ran on $(cat a.node b.node | xargs)"
right "each had a node of its own"
