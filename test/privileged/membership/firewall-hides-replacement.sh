#!/bin/bash
# As old-allocation-saves, but a firewall refuses connections to the old nodes while the new allocation starts.
# Wrong: the new leader takes them for dead, and never tries again. When the firewall is gone, the replaced run is told that it saves.
# Right (promise 9): it is told of no save. CONTROL=1: the old nodes can reach the store when they wake. Needs nft.
. "$(dirname "$0")/../../lib/lib.sh" own-network
FIREWALL=1 bash "$HERE/old-allocation-saves.sh"
