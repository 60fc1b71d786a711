#!/bin/sh
# node.sh NAME ADDRESS LINK_BYTES_A_SECOND: turns new namespaces into a node, says so, and holds them.
set -eu
name=$1 address=$2
hostname "$name"
mkdir -p "disks/$name"
mount --bind "disks/$name" local
mount -t tmpfs -o huge=within_size tmpfs memory
mount -t tmpfs tmpfs /dev/shm

# The kernel has one small table of neighbours for all namespaces, so the links do without ARP.
link="mtu 9000 address 02:00:00:00:00:01"
limit="root tbf rate ${3}bps burst 128kb latency 100ms"
ip -batch - <<END
link add eth0 $link type veth peer name $name $link netns 1
link set lo up
link set eth0 arp off up
address add $address/8 dev eth0 noprefixroute
route add default via 10.0.0.1 dev eth0 onlink
END
echo "qdisc add dev eth0 $limit" | tc -batch -
nsenter --target 1 --net ip -batch - <<END
link set $name arp off up
route add $address dev $name
END
echo "qdisc add dev $name $limit" | nsenter --target 1 --net tc -batch -
echo $$ >"nodes/$name.pid"
echo ready
exec sleep infinity
