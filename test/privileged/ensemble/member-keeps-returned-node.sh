#!/bin/bash
# Two members share one spare. A node of the first restarts, and the spare takes its place. Long after it is back, a node of the second dies.
# Wrong: the first keeps both the spare and the node that came back. The second stops for want of a node, while that one has no ranks.
# Right (ensemble.md: "--spares counts the spares of all members together"): the second goes on. With CONTROL=1 the first has no fault.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one two
for m in one two; do
  env -C $m kedge run --ensemble "$T/place" --hosts a1,b1,a2,b2,a3 --spares 1 --member-nodes 2 --shell ssh --store checkpoints --node-wait 40s \
    --agent "--topology $T/racks.txt --restore-wait 5s" -- "$T/model" 1 3 >>$m/log 2>&1 &
done
await all_said 'saved step 1' one two
if ! control; then
  node=$(nodes_of one | cut -d' ' -f1)
  touch "$node.off" one/hold2
  await said one 'from step 1'
  rm "$node.off" one/hold1
  await said one 'saved step 2'
  # The leader forgets a node after twice --restore-wait.
  within 60 said one "gave $node back"
fi
touch "$(nodes_of two | cut -d' ' -f1).off"
await said two 'from step 1|stopped, to be resumed'
said two 'from step 1' || fails "the second member got no node"
rm -f one/hold* two/hold*
soon "the members do not finish" all_said 'the job finished' one two
right "the second member goes on, and both finish"
