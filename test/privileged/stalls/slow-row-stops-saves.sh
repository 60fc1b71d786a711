#!/bin/bash
# The ranks are in one row, and the spares in another, whose uplink turns thin but loses nothing. A save across it would take four minutes.
# Wrong: every save waits for it, and nothing is blamed, though the same racks with no rows save them all at once.
# Right (the brief: one slow node must not hold up every commit): the ranks' row gives way to its racks. With CONTROL=1 the racks have no rows.
# Needs: iproute2.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
export KB=8000
domains=(a/1 a/2 a/3 a/4 b/1 b/2); ! control || domains=("${domains[@]/\//-}")
for i in 0 1 2 3 4 5; do agent n$i "${domains[$i]}" first --nodes 6 --drain-rate 20kB/s; done
up 6
launch out "n0 n1 n2 n3" 1 touchsaved awaitgo t2 t3 t4 t5 t6 t7 t8 t9
await test -e saved

ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:10 htb rate 1mbit quantum 9000 || no_setup "tc"
for port in $(ask status "*[n['hello']['data_address'].split(':')[1] for n in j['nodes'] if n['hello']['domain'][0] == 'b']"); do
  tc filter add dev lo parent 1: protocol ip u32 match ip dport "$port" 0xffff match ip protocol 6 0xff flowid 1:10 || no_setup "tc"
done
touch go
within 110 said out '\(saved step [2-9]\|missed t9\)'
grep '^rank 0' out; op status | grep -A1 -E '^(OK|WARNING|CRITICAL|Blame)'
said out 'saved step [2-9]' || wrong "nothing has been saved since"
right "the job has gone on saving"
