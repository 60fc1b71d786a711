#!/bin/bash
# Takes one large node from its start to restores from its memory, from its partner and from the store. Every restored byte is checked.
# Each figure is the seconds since the call, and then the processor seconds that the node's agent took in them. The ranks sleep while they wait.
# It needs 3.3 times the state in memory, and 1.5 times on the disk. With less than about 5 in memory, the last save waits for a drain.
#
#   MB, RANKS       the node's state, which packs to half, and its ranks: 2500 and 128
#   PARTNER_RANKS   ranks of the same size on the other node: 1
#   DISK=1          nodes with disks
#   S3=1            a served bucket for the store, in place of a directory
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" served
MB=${MB:-2500} RANKS=${RANKS:-128}
declare -A pid
build full-node.c
[ -z "$S3" ] || { serve_store; S=$served; }
new_store

# start NODE ALLOCATION
start() {
  local place=(--diskless)
  [ -z "$DISK" ] || place=(--dir "$T/$1")
  GODEBUG=gctrace=1 "$K" agent --store "$S" --name "$1" --domain "$1" --allocation "$2" --nodes 2 --keep 1 "${place[@]}" \
    --socket "$T/$1.sock" --listen 127.0.0.1:0 >"$1.log" 2>&1 &
  pid[$1]=$!
}
lose() { kill -9 "${pid[$1]}"; wait "${pid[$1]}"; rm -rf "${T:?}/$1" "$1.sock"; } 2>/dev/null
are_up() { [ -S a.sock ] && [ -S b.sock ] && holds status "sum(bool(n.get('up')) for n in j['nodes']) == 2"; }
# measure NAME PHASE...: the peaks are since the agent's start.
measure() {
  local process=/proc/${pid[a]} descriptors
  await are_up
  printf '%s:' "$1"
  ./model "$1" "$RANKS" "${PARTNER_RANKS:-1}" $((MB * 1000000 / RANKS)) "${pid[a]}" "${@:2}" || wrong "$(grep -hv '^gc ' a.log b.log | tail -3)"
  descriptors=("$process"/fd/*)
  echo "; peak $(awk -v mb="$MB" '/^VmHWM/ { printf "%.2f", $2 * 1.024e-3 / mb }' "$process/status") states," \
    "heap $(sed -n 's/^gc .*->\([0-9]*\)->.*/\1/p' a.log | sort -n | tail -1) MiB, $(wc -l <"$process/maps") maps, ${#descriptors[@]} fds"
}

start a one; start b one
measure first start save drain
measure memory restore save save
[ "$(<restored)" = 1 ] || wrong "memory gave step $(<restored)"
lose a; start a one
measure partner restore
[ "$(<restored)" = 3 ] || wrong "the partner gave step $(<restored)"
lose a; lose b; start a two; start b two
measure store restore
right "$MB MB in $RANKS ranks"
