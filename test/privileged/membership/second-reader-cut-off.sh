#!/bin/bash
# Step 100 is durable, and step 200 is saved from two ranks on node a. Then a dies, and the ranks resume on two nodes. The second cannot reach the copy's holder.
# Wrong: only the first rank's node tries the holder, so step 200 passes each trial and each restore of it fails, or the job falls back to step 100.
# Right (promise 4): the job resumes from step 200 within three tries. If an error names the cut-off node, the job leaves it.
# CONTROL=1 cuts off the first rank's node instead.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
start() { local n; for n in a b c d; do agent $n "r$n" "$1" --nodes 4 --restore-wait 2s "${@:2}"; done; up 4; }
start A
play first "a a" 100 durable || no_setup "the first run: $(cat "$T/first")"
stop a b c d
start B --drain-rate 1KB/s
play second "a a" 200 || no_setup "the second run: $(cat "$T/second")"
partner=$(cd "$T" && find b c d -name '*.bundle' -newer first -size +400k | cut -d/ -f1 | sort -u)
reader=$(printf '%s\n' b c d | grep -vxF "$partner" | head -n 1); [ -n "$reader" ] || no_setup "no node without a copy"
# The firewall knows the agent e by its group. It takes no copy, as it has the dead node's domain.
printf '#!/bin/sh\nexec setpriv --regid 4242 --clear-groups "%s" "$@"\n' "$K" >"$T/grouped"; chmod +x "$T/grouped"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }" || no_setup nft
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'])")
nft "add rule inet t out meta skgid 4242 tcp dport { $ports } drop" || no_setup nft
K=$T/grouped agent e ra B --nodes 4 --restore-wait 2s --drain-rate 1KB/s; up 5
stop a
hosts="$reader e"; [ -z "$CONTROL" ] || hosts="e $reader"
for try in 1 2 3; do
    play "after$try" "$hosts" && { cat "$T/after$try"; [ "$(grep -c "restored step 200 " "$T/after$try")" = 2 ]; exit; }
    echo "try $try, at $SECONDS s: $(cat "$T/after$try")"
    grep -q ": e cannot read the newest checkpoint" "$T/after$try" && hosts="$reader $reader"
done
op list
exit 1
