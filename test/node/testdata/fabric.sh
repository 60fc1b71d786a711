#!/bin/bash
# fabric.sh KEDGE MODEL DIR [AGENT_FLAG...], in a network namespace.
# Two agents whose host is on eth0 save a checkpoint. Prints who is connected to the second one's data port.
set -eu
kedge=$1 model=$2 dir=$3
shift 3
ip link add eth0 type veth peer name ib0
ip address add 10.9.0.1/24 dev eth0
ip address add 10.8.0.1/24 dev ib0
for link in lo eth0 ib0; do ip link set $link up; done
until [ "$(ip -oneline link show up | grep -c 'state UP')" = 2 ]; do sleep 0.05; done
export KEDGE_STORE=$dir/store
"$kedge" init "$KEDGE_STORE" >/dev/null
for n in 1 2; do
  "$kedge" agent --diskless --name n$n --host 10.9.0.1 --domain r$n --nodes 2 --listen :7${n}00 --socket "$dir/s$n" "$@" 2>"$dir/log$n" &
done
until [ -S "$dir/s1" ]; do sleep 0.05; done
KEDGE_SOCKET=$dir/s1 "$model" 4 1 0 0
ss --no-header --tcp --numeric state established 'sport = :7201'
