#!/bin/bash
# Five nodes save a square by rows, and resume it by columns before it is durable. One of them cannot reach the others' ports for copies.
# Wrong: that node is tried only on the bundle that it saved, and passes. So every restore fails alike, and it is never called sick.
# Right (promise 4): within three tries an error names it, and the job resumes without it.
# With CONTROL=1 it reaches them.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
build stripes.c rank
flags=(--nodes 5 --restore-wait 2s --drain-rate 1KB/s)
for n in a b c d; do agent $n "r$n" A "${flags[@]}"; done; up 4
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'])")
# The firewall knows the agent e by its group.
printf '#!/bin/sh\nexec setpriv --regid 4242 --clear-groups "%s" "$@"\n' "$K" >grouped; chmod +x grouped
K=$T/grouped agent e re A "${flags[@]}"; up 5
hosts="a b c d e"
play first "$hosts" 0 || no_setup "the first run: $(cat first)"
control || nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
    add rule inet t out meta skgid 4242 tcp dport { $ports } drop" || no_setup nft
for try in 1 2 3; do
    play "after$try" "$hosts" 1 && right "the job resumed on $hosts"
    echo "try $try, at $SECONDS s: $(head -n 1 "after$try")"
    ! grep -q ": e cannot read the newest checkpoint" "after$try" || hosts="a b c d"
done
wrong "every restore failed"
