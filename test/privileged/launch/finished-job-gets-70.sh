#!/bin/bash
# A job in two racks has a slow network and a slower store. It takes its last checkpoint and finishes, and while that is being saved
# the deadline calls for the drain to start.
# Wrong: `kedge run` gives up with 70, since "its last checkpoint is not saved yet", and then says that this checkpoint is durable.
# Right: 0, or at worst 75. CONTROL=1 has a far deadline.
# Needs: iproute2 util-linux gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network members
imitate_hosts
build_rank; new_store
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 8mbit burst 32k latency 100ms || no_setup "no limit on the network"
deadline=60s
control && deadline=1h
KB=6144 timeout -s KILL 200 kedge run --store "$S" --hosts a1,b1 --shell ssh --deadline $deadline \
  --agent "--topology $T/racks.txt --drain-rate 400KB/s --heartbeat 2s" -- ./rank 1 c2 >log 2>&1; status=$?
cut -c1-300 log
[[ $(steps durable) == *2 ]] || no_setup "status $status, and step 2 is not durable"
[ $status != 70 ] || wrong "status 70 for a job that finished, and whose last checkpoint is durable"
right "status $status"
