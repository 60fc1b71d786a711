#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Step 100 is durable, and step 200 is saved on node a and its partner. Then a dies, and the partner's link for copies loses every large packet,
# as when one switch port has lost its jumbo frames. Small packets pass, so the partner answers the leader, and gives the bundle's index.
# Wrong: step 200 passes each trial of its holders, and each restore of it fails, though step 100 is in the store.
# Right (promise 4: the newest checkpoint "that is whole and can be reached within --restore-wait"): the job resumes from step 100, or from 200.
# CONTROL=1: the link loses all packets.
[ -n "$INSIDE" ] || { unshare --net true || exit 2; INSIDE=1 exec unshare --net bash "$0"; }
ip link set lo up mtu 9000 || exit 2
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KB=512 # noise, so that a copy is as large
start() { local n; for n in a b c d e; do agent $n "r$n" "$1" --nodes 5 --restore-wait 2s "${@:2}"; done; up 5; }
start A
run first a 100 durable || nope "the first run: $(cat "$d/first")"
stop a b c d e
start B --drain-rate 1KB/s
run second a 200 || nope "the second run: $(cat "$d/second")"
partner=$(cd "$d" && find b c d e -name '*.bundle' -newer first -size +400k | cut -d/ -f1 | sort -u)
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] in '''$partner'''.split())")
reader=$(printf '%s\n' b c d e | grep -vxF "$partner" | head -n 1); [ -n "$reader" ] || nope "no node without a copy"
large="meta length > 4000"; [ -z "$CONTROL" ] || large=
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp sport { $ports } $large drop" || nope nft
stop a
for try in 1 2 3 4; do
    run "after$try" "$reader" && { cat "$d/after$try"; exit 0; }
    echo "try $try, at $SECONDS s: $(cat "$d/after$try")"
done
op list
exit 1
