#!/bin/bash
# Step 100 is durable, and step 200 is saved on node a and its partner. Then a dies, and the partner's link for copies loses every large packet,
# as when one switch port has lost its jumbo frames. Small packets pass, so the partner answers the leader, and gives the bundle's index.
# Wrong: step 200 passes each trial of its holders, and each restore of it fails, though step 100 is in the store.
# Right (promise 4: the newest checkpoint "that is whole and can be reached within --restore-wait"): the job resumes from step 100, or from 200.
# CONTROL=1: the link loses all packets.
ip link set lo up mtu 9000 || no_setup
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
export KB=512 # noise, so that a copy is as large
start() { local n; for n in a b c d e; do agent $n "r$n" "$1" --nodes 5 --restore-wait 2s "${@:2}"; done; up 5; }
start A
play first a 100 durable || no_setup "the first run: $(cat "$T/first")"
stop a b c d e
start B --drain-rate 1KB/s
play second a 200 || no_setup "the second run: $(cat "$T/second")"
partner=$(cd "$T" && find b c d e -name '*.bundle' -newer first -size +400k | cut -d/ -f1 | sort -u)
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] in '''$partner'''.split())")
reader=$(printf '%s\n' b c d e | grep -vxF "$partner" | head -n 1); [ -n "$reader" ] || no_setup "no node without a copy"
large="meta length > 4000"; [ -z "$CONTROL" ] || large=
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp sport { $ports } $large drop" || no_setup nft
stop a
for try in 1 2 3 4; do
    play "after$try" "$reader" && { cat "$T/after$try"; exit 0; }
    echo "try $try, at $SECONDS s: $(cat "$T/after$try")"
done
op list
exit 1
