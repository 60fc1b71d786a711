#!/bin/bash
# After a power cut, one node of eight comes up with no network to the other nodes, but reaches the store. It happens to be the first.
# It claims the new epoch and renews the lease for ever, though nobody can join it. The other seven, which have every
# checkpoint, wait for it without end. No restore is answered, and `kedge recover` cannot help.
# Right (promises.md: "The agents form a new cluster through the store, once half of the nodes have joined it"): the seven form a cluster, and the job resumes.
# CONTROL=1: the node that is cut off comes up last.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
C=$T S=$T/store
build steps.c steps
cat >$T/kedge <<W; chmod +x $T/kedge # each agent gets a group, by which the firewall knows its packets
#!/bin/bash
[[ " \$* " =~ " --name node"([0-9]) ]] && exec setpriv --regid 700\${BASH_REMATCH[1]} --clear-groups $K "\$@"
exec $K "\$@"
W
job() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 $K local exec --dir $T -- $T/steps "${@:2}"; }
cluster up --nodes 8 --racks 4 --plain-store --binary $T/kedge
job first 100 durable || no_setup
$K local kill --dir $T all >/dev/null
# Drops every connection that has node7 at one end and another process at the other.
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid 7007 ct mark set ct mark or 1; add rule inet t out meta skgid != 7007 ct mark set ct mark or 2
     add rule inet t out ct mark 3 drop" || no_setup
rest="node0 node1 node2 node3 node4 node5 node6"
if [ -z "$CONTROL" ]; then order=(node7 "$rest"); else order=("$rest" node7); fi
for nodes in "${order[@]}"; do $K local start --dir $T $nodes >/dev/null || no_setup; sleep 2; done
job second 200 saved >$T/after; cat $T/after
on kedge status --timeout 5s | head -3
grep -q "restored step 100" $T/after || on kedge recover --timeout 110s
echo "with node7 cut off from the other seven: $(grep restored $T/after || echo 'no restore in 75 s')"
grep -q "restored step 100" $T/after
