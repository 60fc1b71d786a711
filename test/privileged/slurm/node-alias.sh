#!/bin/bash
# Slurm's NodeName may be any string if NodeHostname or NodeAddr is given, as with cloud nodes. `kedge run` passes it to the
# agents as their network address. Nobody can resolve it, so no cluster answers, though srun works, and the job never starts.
# Right: the job runs.
# Needs: slurm-wlm munge iproute2 gcc. CONTROL=1 names the node after its host.
[ -n "$CONTROL" ] || NODE=compute1
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
echo 'hosts: files' >nsswitch; grep -v '^hosts' /etc/nsswitch.conf >>nsswitch; mount --bind nsswitch /etc/nsswitch.conf
build counter.c counter
printf '#!/bin/bash\nsrun echo srun works\nexec %s\n' "$run --node-wait 20s -- srun -n 1 $T/counter 20" >job
id=$(sbatch --parsable -o out job) && within 120 over $id || no_setup "the job did not end: $(cat out)"
cut -c1-250 out; grep -q 'srun works' out || no_setup "srun"
echo "on the node ${NODE:-n0}, whose host is n0, the job ended as $(state $id)"
[ $(state $id) = COMPLETED ] || exit 1
