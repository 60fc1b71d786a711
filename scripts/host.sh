#!/usr/bin/env bash
# One host's share of a test cluster that spans machines. hosts.sh runs it on a
# list of hosts; so can any other way of running a command everywhere.
#
#   host.sh store          serve one stripe of the store
#   host.sh agents         start this host's agents, other than those that are running
#   host.sh ranks RUN ...  start one recording rank on each; the rest goes to `kedge chaos rank`
#   host.sh stop [ranks]   end what was started here
set -euo pipefail

: "${KEDGE:=kedge}"
: "${WORK:?the directory for disks and the stripe}" "${LOGS:?the directory for logs and histories}"
: "${KEDGE_STORE_SECRET:?a secret that all hosts share}"
: "${ADDRESS:=$(hostname)}" "${PORT:=7400}"
: "${PER_HOST:=1}" "${HOSTS_PER_RACK:=1}"
: "${BYTES:=200MB}" "${MEMORY:=300MB}" "${PACE:=30s}"
export KEDGE_STORE_SECRET
mkdir -p "$WORK" "$LOGS/pids"

# running NAME succeeds if the process last started under that name still lives.
running() {
  local pid started
  [ -e "$LOGS/pids/$1" ] && read -r pid started <"$LOGS/pids/$1" &&
    [ "$(cut -d' ' -f22 "/proc/$pid/stat" 2>/dev/null)" = "$started" ]
}

start() {
  local name=$1
  shift
  "$KEDGE" "$@" >>"$LOGS/$name.log" 2>&1 </dev/null &
  echo "$! $(cut -d' ' -f22 "/proc/$!/stat")" >"$LOGS/pids/$name"
}

# each_node FUNCTION ARGS... calls it with node, slot and rack set.
each_node() {
  : "${INDEX:?this host, from 0}" "${HOSTS:?how many hosts run agents}"
  rack=rack$((INDEX / HOSTS_PER_RACK))
  for ((slot = 0; slot < PER_HOST; slot++)); do
    node=$((INDEX * PER_HOST + slot))
    name=$(printf n%04d "$node")
    "$@"
  done
}

agent() {
  running "$name" || start "$name" agent --name "$name" --domain "$rack" --nodes $((HOSTS * PER_HOST)) \
    --dir "$WORK/$name" --socket "$WORK/$name.sock" --memory "$MEMORY" \
    --listen "${LISTEN:-$ADDRESS}:$((PORT + 2 + 2 * slot))" --advertise "$ADDRESS" "$@"
}

rank() {
  start "rank-$1-$name" chaos rank --history "$LOGS/history.jsonl" --run "$1" --rank "$node" --size $((HOSTS * PER_HOST)) \
    --node "$name" --domain "$rack" --socket "$WORK/$name.sock" --bytes "$BYTES" --pace "$PACE" "${@:2}"
}

case ${1:-} in
store) start store store serve --dir "$WORK/store" --listen "${LISTEN:-$ADDRESS}:$PORT" "${@:2}" ;;
agents) each_node agent "${@:2}" ;;
ranks) each_node rank "${2:?a name for the run}" "${@:3}" ;;
stop)
  for file in "$LOGS/pids/${2:+rank-}"*; do
    if running "${file##*/}"; then kill "$(cut -d' ' -f1 "$file")"; fi
    rm -f "$file"
  done
  ;;
*) sed -n '2,8s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac
