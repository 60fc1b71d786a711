#!/bin/bash
# A member of an ensemble has three nodes. Two are cut off from the network for a while, and still reach its store.
# Wrong: it does not wait for them. It starts agents on spares, which the old ones keep out of the store, and it does not finish once the two return.
# Right (ensemble.md: "it waits for them"): it finishes with 0. CONTROL=1 cuts off one node.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 200 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm members
RACK=1 start_slurm 6
new_members 1 one
export SLURM_MPI_TYPE=none
submit --nodes=6 --wrap "cd one; kedge run --ensemble ../all --hosts 'n[1-5]' --spares 2 --member-nodes 3 --store checkpoints -- srun $T/model 1 3 >log 2>&1; echo status \$? >>log"
await said one 'saved step 1'
away=$(nodes_of one | cut -d' ' -f"$(control && echo 1 || echo 1,2)")
for node in $away; do ip link set "$node" down; done
within 150 eval '[ "$(grep -c "starting agents" one/log)" = 2 ] || said one "from step 1|^status"'
sleep 10
for node in $away; do ip link set "$node" up; done
rm one/hold1
within 120 said one '^status'
said one '^status 0' && said one 'saved step 3' || fails "$(tail -n 2 one/log | xargs -d '\n')"
cat one/log
right "the member finished"
