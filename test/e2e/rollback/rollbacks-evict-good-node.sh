#!/bin/bash
# The operator rolls a running job back to a pin, several times, as when trying a change of input. Each launch has saved new steps by then.
# Wrong: a rank that is told "this run was ended by a command" exits with 1, and that counts as a crash of its node.
# Two of those evict a healthy node, and three or four end the job with 70.
# Right (N1, X2): a run that the operator has ended is no failure, and blames no node. With CONTROL=1 the operator only pins.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts; build_rank
new_members 1 one
S=$T/one/checkpoints
KB=16 env -C one kedge run --hosts 'a[1-2],b[1-2]' --spares 2 --shell ssh --ranks 2 --store checkpoints --agent "--topology $T/racks.txt" \
  -- "$T/rank" p+1 upto5000 >>one/log 2>&1 &
is_harmed() { said one 'evicting|gave up'; }
saves_after() { is_harmed || tail -n "+$1" one/log | grep -q 'saved step \([4-9]\|[1-9][0-9]\)'; }
soon "the job did not save" saves_after 1
first=$(id_of 1)
for try in $(seq 16); do
  if control; then op pin "$first"; else op rollback "$first" && soon "no relaunch" eval "is_harmed || said one 'launch $((try + 1)):'"; fi
  soon "the job did not go on" saves_after "$(wc -l <one/log)"
  ! is_harmed || { grep 'kedge run' one/log; wrong "after $try rollbacks: $(grep -m1 -oE '(evicting|gave up).*' one/log)"; }
done
right "no node is blamed, and the job goes on"
