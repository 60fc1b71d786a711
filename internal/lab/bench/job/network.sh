#!/bin/sh
# network.sh BYTES_A_SECOND SWITCH:MASK NODE:MASK...
# Joins the network namespaces of these processes by a bridge in the first. With a rate, each link to a node is held to it.
# The cores in a mask handle that namespace's incoming packets; with 0, whoever sends them does.
set -eu
rate=$1 switch=${2%:*} switch_mask=${2#*:} n=0
shift 2
on() { pid=$1 && shift && nsenter -t "$pid" -n "$@"; }
steer() { on "$1" unshare -m sh -c "mount -t sysfs sysfs /sys && echo $3 >/sys/class/net/$2/queues/rx-0/rps_cpus"; }

on "$switch" ip -batch - <<END
link set lo up
link add switch type bridge
address add 192.0.2.254/24 dev switch
link set switch up
END
for node; do
  n=$((n + 1))
  on "$switch" ip -batch - <<END
link add port$n mtu 9000 master switch type veth peer name eth0 mtu 9000 netns ${node%:*}
link set port$n up
END
  on "${node%:*}" ip -batch - <<END
link set lo up
address add 192.0.2.$n/24 dev eth0
link set eth0 up
END
  [ "$rate" = 0 ] || on "$switch" tc qdisc add dev port$n root tbf rate "${rate}bps" burst 1mb latency 50ms
  steer "$switch" port$n "$switch_mask"
  steer "${node%:*}" eth0 "${node#*:}"
done
