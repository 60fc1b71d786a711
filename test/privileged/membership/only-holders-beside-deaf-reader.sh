#!/bin/bash
# Step 100 is durable, and step 200 is saved on the nodes a and b. The rank resumes on the only other node, which cannot reach their ports for copies.
# Wrong: no bystander can show whose fault that is, so the job falls back to step 100, though both holders are well.
# Right (promise 4): an error names the cut-off node. The job leaves it, and gets step 200.
# With CONTROL=1 there is a bystander.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
start() { local n; for n in a b; do agent $n "r$n" "$1" --nodes 2 --restore-wait 2s "${@:2}"; done; up 2; }
start A
play first a 100 durable || no_setup "the first run: $(cat first)"
stop a b
start B --drain-rate 1KB/s
play second a 200 || no_setup "the second run: $(cat second)"
! control || { agent c rc B --nodes 2 --restore-wait 2s --drain-rate 1KB/s; up 3; }
# The firewall knows the agent e by its group.
printf '#!/bin/sh\nexec setpriv --regid 4242 --clear-groups "%s" "$@"\n' "$K" >grouped; chmod +x grouped
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }" || no_setup nft
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'])")
nft "add rule inet t out meta skgid 4242 tcp dport { $ports } drop" || no_setup nft
K=$T/grouped agent e re B --nodes 2 --restore-wait 2s --drain-rate 1KB/s; up "${#pid[@]}"
host=e
for try in 1 2 3; do
    play "after$try" "$host" && break
    echo "try $try, at $SECONDS s: $(cat "after$try")"
    ! grep -q ": e cannot read the newest checkpoint" "after$try" || host=a
done
[ "$(restored "after$try")" = 200 ] || wrong "$(cat "after$try")"
right "step 200 was restored"
