#!/bin/bash
# A member has a node in each of two racks, and a pin that its slow store is taking in. One rack is cut off from all others, but reaches the store
# and goes on draining. The other node restarts with an empty disk.
# Wrong: the member takes that node for a holder of every copy, and ends the agent that has the only one. The pin never reaches the store.
# Right (promise 13): the pin becomes durable. With CONTROL=1 the node keeps its disk.
# Needs: nftables util-linux gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network members
imitate_hosts
build_rank
for i in {1..8}; do echo "c$i yard$i"; done >>racks.txt
mkdir one; touch one/log; S=$T/one/checkpoints; new_store
# Each of its racks has a group for its processes, and the spares have a third, by which a connection is marked with the bits of its ends.
cat >grouped <<'END'
#!/bin/bash
declare -A bit=([a]=1 [b]=2 [c]=4)
exec setpriv --regid "700${bit[${1:0:1}]}" --clear-groups ssh "$@"
END
chmod +x grouped
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }; add chain inet t in { type filter hook input priority 0; }" || no_setup "nft"
for bit in 1 2 4; do nft "add rule inet t out meta skgid 700$bit ct mark set ct mark or $bit" || no_setup "nft"; done
KB=4096 env -C one kedge run --ensemble "$T/place" --hosts 'a1,b1,c[1-8]' --shell "$T/grouped" --spares 8 --member-nodes 2 --ensemble-rate 140KB/s \
  --store checkpoints --agent "--topology $T/racks.txt --restore-wait 5s" -- \
  sh -c '[ $KEDGE_LAUNCH != 1 ] || exec ../rank p2 touchsaved awaitnever; exec ../rank' >>one/log 2>&1 & member=$!
await test -e one/saved
touch b1.off
nft "add rule inet t in ct mark { 3,5 } drop" || no_setup "nft"
await said one 'lost b1'
control || rm -r b1
rm b1.off
within 200 eval '[ "$(steps durable)" = 2 ] || ! jobs -rp | grep -qx $member'
cut -c1-300 one/log; op list
[ "$(steps durable)" = 2 ] && right "the pin is durable"
wrong "the pin was saved and its holder was draining it, but it is not durable: $(tail -n 1 one/log)"
