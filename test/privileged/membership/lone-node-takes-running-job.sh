#!/bin/bash
# One idle node of eight, neither the leader nor a voter, loses its network to the other nodes, but reaches the store. The job goes on.
# Later the store holds up writes for 5 s, once. The node that is cut off sees the lease stand still, and claims a new epoch, which fences the
# healthy cluster. It then renews the lease for ever, though nobody can join it, and the job saves nothing more.
# Right (the first lines of promises.md, and "The store is down"): the seven nodes go on saving once the store is back, at the latest.
# CONTROL=1: the store does not stall.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network local
C=$T S=$T/store
first_at_exit 'mountpoint -q $T/store && fsfreeze -u $T/store'; at_exit 'umount -l $T/store'
ip link set lo up && mkdir $T/store && mkfs.ext4 -q $T/store.img 64M >/dev/null && mount -o loop $T/store.img $T/store && chmod 700 $T/store || no_setup
build steps.c steps
cat >$T/kedge <<W; chmod +x $T/kedge # each agent gets a group, by which the firewall knows its packets
#!/bin/bash
[[ " \$* " =~ " --name node"([0-9]) ]] && exec setpriv --regid 700\${BASH_REMATCH[1]} --clear-groups $K "\$@"
exec $K "\$@"
W
wait_for() { for _ in $(seq 12000); do [ -e $1 ] && return; sleep 0.01; done; no_setup "$(cat $T/said)"; }
cluster up --nodes 8 --racks 4 --plain-store --binary $T/kedge
WAIT_S=90 KEDGE_RUN=one KEDGE_RANK=0 KEDGE_SIZE=1 timeout 240 $K local exec --dir $T -- $T/steps 100 durable sleep6 touch$T/ready \
    await$T/go 200 durable touch$T/cut await$T/on 300 saved >$T/said & job=$!
wait_for $T/ready
read -r cut ports < <(on kedge status --json | python3 -c "
import json,sys
h = [n['hello'] for n in json.load(sys.stdin)['nodes'] if not n['voter'] and n['hello']['name'] != 'node0'][-1]
print(h['name'][4:], ','.join(h[a].split(':')[-1] for a in ('control_address', 'data_address')))") || no_setup
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add chain inet t out { type filter hook output priority 0; }
     add rule inet t out meta skgid 700$cut meta mark set 1; add rule inet t in meta mark 1 drop; add rule inet t in tcp dport { $ports } drop" || no_setup
sleep 4; touch $T/go; wait_for $T/cut
[ -n "$CONTROL" ] || fsfreeze -f $T/store || no_setup
sleep 5
[ -n "$CONTROL" ] || fsfreeze -u $T/store
sleep 2; touch $T/on; wait $job; job=; cat $T/said
on kedge status --timeout 5s | head -3; grep -h claimed.:true $T/logs/node$cut.log
echo "with the idle node$cut cut off: $(tail -n1 $T/said)"
grep -q "step 300 is saved" $T/said
