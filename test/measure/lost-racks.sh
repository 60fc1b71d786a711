#!/bin/bash
# What it costs to lose both holders of some bundles, halfway through a drain of about 10 s. Each rank has 1 MiB of noise, and saves every 0.3 s or so.
# It prints the share of a checkpoint that was read from the store, the steps that are redone, and the time from the loss until all ranks have resumed. $CASE is:
#   eighth      8 of 64 nodes are lost with their disks
#   wiped       so are 8 of 24
#   second      and then one more, once the store is being read
#   returned    the 8 only lose power, and start again once a third has been read from the store; no node has had room for a cache
#   probed      likewise, and the ranks probe before they restore
# $AGENT may be --diskless.
# shellcheck disable=SC1091,SC2015,SC2086 # like the script tests, it has their library; the lists of nodes are words
. "$(dirname "$0")/../lib/lib.sh" local
build_rank
nodes=24 racks=6 rate=2500
[ "${CASE:?}" != eighth ] || nodes=64 racks=16 rate=6700
[ "$CASE" != probed ] || export PROBE=1
export T KB=1024
cluster up --nodes $nodes --racks $racks --spares 9 --store-rate ${rate}kB/s --restore-wait 2s ${AGENT:-}
"$K" run --dir "$T/k" --ranks $nodes --spares 9 -- sh -c "[ \$KEDGE_LAUNCH = 1 ] && exec $T/rank upto100000; exec $T/rank await$T/end" >log 2>&1 &
read_so_far() { ask status "sum(n.get('usage', {}).get('store_read', 0) for n in j['nodes'])"; }
await holds status "j.get('floor') and j['drain'].get('bytes_done', 0) > j['drain'].get('bytes', 0) / 2"
# A node, its partner, that one's partner and so on, so that nearly every one of them is lost with both of its copies. The voters are spared.
victims=$(op status --json | python3 -S -c "
import json, sys
nodes = {n['hello']['name']: n for n in json.load(sys.stdin)['nodes'] if n.get('ranks') and not n.get('voter')}
lost, name = [], None
while len(lost) < 8:
    name = name if name in nodes else next(iter(nodes))
    lost.append(name)
    name = nodes.pop(name)['partners'][0]
print(*lost)")
before=$(read_so_far) began=$EPOCHREALTIME
case $CASE in returned | probed) find k -name '*.cached' -delete; cluster kill $victims ;; *) cluster kill --wipe $victims ;; esac
is_reading() { [ "$(read_so_far)" -gt "$((before + $1))" ]; }
case $CASE in
  second) await is_reading 200000; cluster kill --wipe "$(ask status "[n['hello']['name'] for n in j['nodes'] if n.get('up') and n.get('ranks') and not n.get('voter')][0]")" ;;
  returned | probed) await is_reading $((nodes * KB * 1024 / 3)); cluster start $victims ;;
esac
# The last launch counts.
has_resumed() { [ "$(tac log | sed '/launch [0-9]*:/q' | grep -c 'restored step [1-9]')" = $nodes ]; }
launches() { grep -c 'launch [0-9]*:' log; }
await has_resumed; ended=$EPOCHREALTIME counted=$(launches)
! grep 'WRONG BYTES' log || wrong "wrong bytes"
[ -z "${VERBOSE:-}" ] || grep 'kedge run' log
awk -v read=$(($(read_so_far) - before)) -v all=$((nodes * KB * 1024)) -v began="$began" -v ended="$ended" -v launches="$counted" '
  /saved step/ { saved = $5 > saved ? $5 : saved } /restored step/ { restored = $5 }
  END { printf "%.1f%% from the store, %d steps redone, %.1f s to resume, %d launches\n", 100 * read / all, saved - restored, ended - began, launches }' log
