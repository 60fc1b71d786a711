#!/bin/bash
# As old-allocation-saves, but a firewall refuses connections to the old nodes while the new allocation starts.
# Wrong: the new leader takes them for dead, and never tries again. When the firewall is gone, the replaced run is told that it saves.
# Right (promise 9): it is told of no save. CONTROL=1: the old nodes can reach the store when they wake. Needs nft.
[ -n "$FIREWALL" ] || { unshare --net true || exit 2; FIREWALL=1 exec unshare --net bash "$0"; }
ip link set lo up || exit 2
exec bash "$(dirname "$0")/old-allocation-saves.sh"
