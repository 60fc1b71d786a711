#!/bin/bash
# Two members of one ensemble list the same four hosts in different orders. Each asks for three nodes.
# Wrong: the order names the allocation, so neither sees the other's claim, and both start agents on the same node.
# Right: they get different nodes, or the second is refused before it starts an agent. CONTROL=1 gives both the same order.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one two
member() {
  env -C "$1" kedge run --ensemble "$T/place" --hosts "$2" --shell ssh --member-nodes 3 --node-wait 10s \
    --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" "$3" 3 >>"$1/log" 2>&1
  echo "status $?" >>"$1/log"
}
member one a1,a2,b1,b2 1 &
await said one 'saved step 1'
member two "$(control && echo a1,a2,b1,b2 || echo b1,b2,a1,a2)" 2 &
within 60 said two 'saved step 1|^status'
rm one/hold1 two/hold1
within 60 all_said '^status' one two
tail -n 20 one/log two/log
both=$({ first_nodes_of one; first_nodes_of two; } | xargs -n 1 | sort | uniq -d | xargs)
[ -z "$both" ] && right "no node has two members"
wrong "both members claimed $both, and they ended with $(grep -h ^status one/log two/log | xargs)"
