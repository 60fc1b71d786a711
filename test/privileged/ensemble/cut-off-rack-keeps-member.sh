#!/bin/bash
# A member has a node in each of two racks. The rack that keeps the lead is cut off from all others during a save, but reaches the store and runs commands.
#
# Wrong: the member claims spares that can never join, and stands still beside them.
# Right: it goes on from its last save. With CONTROL=1, the other rack is cut off.
# Needs: nftables util-linux gcc.
. "$(dirname "$0")/../../lib/lib.sh" own-network members
imitate_hosts
for i in {1..8}; do echo "c$i yard$i"; done >>racks.txt
new_members 1 one
S=one/checkpoints
# Each of its racks has a group for its processes, and the spares have a third, by which a connection is marked with the bits of its ends.
cat >grouped <<'END'
#!/bin/bash
declare -A bit=([a]=1 [b]=2 [c]=4)
exec setpriv --regid "700${bit[${1:0:1}]}" --clear-groups ssh "$@"
END
chmod +x grouped
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }; add chain inet t in { type filter hook input priority 0; }" || no_setup "nft"
for bit in 1 2 4; do nft "add rule inet t out meta skgid 700$bit ct mark set ct mark or $bit" || no_setup "nft"; done
cut_only() { nft "flush chain inet t in; add rule inet t in ct mark { $1 } drop" || no_setup "nft"; }
# A stall may have moved the member to the spares, where the cut does not stop it.
lone_leader() { leader=$(ask status "' '.join(n['hello']['name'] for n in j['nodes'] if n['up'])") && [[ $leader == [ab]1 ]] || said one 'saved step 2'; }

env -C one kedge run --ensemble "$T/place" --hosts 'a1,b1,c[1-8]' --shell "$T/grouped" --spares 8 --member-nodes 2 \
  --store checkpoints --agent "--topology $T/racks.txt --attempt-deadline 1h" -- "$T/model" 7 2 >>one/log 2>&1 & member=$!
soon "the member did not save" said one 'saved step 1'
cut_only 3,5,6
rm one/hold1 # a leader with a save under way keeps the lease, until --attempt-deadline
soon "neither half leads" lone_leader
case $leader${CONTROL:+-control} in a1 | b1-control) cut_only 3,5 ;; *) cut_only 3,6 ;; esac
soon "the member stands still beside spares that are well" said one 'saved step 2'
wait "$member" || fails "it did not finish"
! sed '1,/^saved step 1/d' one/log | grep -E 'from step 0|WRONG STATE' || fails "it lost its last save"
cat one/log
right "it went on on $(nodes_of one)"
