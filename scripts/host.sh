#!/usr/bin/env bash
# One host's share of a test cluster that spans machines. hosts.sh runs it on a
# list of hosts; so can any other way of running a command everywhere.
#
#   host.sh store ...      be server INDEX of the store's SERVERS; the rest goes to `kedge store serve`
#   host.sh agents ...     start this host's agents, other than those that run, and record their memory, the cores, LINK and the disks
#   host.sh ranks RUN ...  replace the ranks by one recording rank on each agent, coupled if BARRIER lists all
#   host.sh watch          record the job's events, its checkpoints and the store's counters (needs jq)
#   host.sh hand-over RUN  once RUN has ended, give the job to the agents that wait with --take-over
#   host.sh fault HARM SINCE   record a fault of the nodes that was caused from outside, and has now ended
#   host.sh kill [SINCE]   kill the nodes, as a fault that lasts until `agents`
#   host.sh wipe [SINCE]   the same, and empty their disks
#   host.sh slow SECONDS   let the first agent run for a tenth of the time
#   host.sh clear          empty the disks of nodes whose agents have ended, which is no fault
#   host.sh stop [ranks]   end what was started here
#
# SINCE is when the host lost its power or its network, from `date +%s%6N`.
# Each node has the rank of its number, unless spares make FIRST_RANK and RANKS differ from FIRST and NODES.
set -euo pipefail
shopt -s nullglob

: "${KEDGE:=kedge}"
: "${WORK:?the directory for disks and the store}" "${LOGS:?the directory for logs and histories}"
: "${AWS_ACCESS_KEY_ID:?a name that all hosts share}" "${AWS_SECRET_ACCESS_KEY:?a secret that all hosts share}"
: "${SERVERS:?the HOST:PORT of each server of the store, with commas}" "${INDEX:=0}"
: "${ADDRESS:=$(hostname)}" "${PORT:=7400}"
: "${PER_HOST:=1}"
: "${BYTES:=200MB}" "${PACE:=30s}"
mkdir -p "$WORK" "$LOGS/pids"

# The hosts are dealt out to the servers in turn, by their INDEX, unless ENDPOINT names one. KEY is the text of the cluster's key.
IFS=, read -ra servers <<<"$SERVERS"
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY KEDGE_KEY_FILE=$WORK/key.pem
export KEDGE_STORE="s3://kedge?known-as=hosts&endpoint=http://${ENDPOINT:-${servers[INDEX % ${#servers[@]}]}}"
[ -z "${KEY:-}" ] || (umask 077 && echo "$KEY" >"$KEDGE_KEY_FILE.$$" && mv "$KEDGE_KEY_FILE.$$" "$KEDGE_KEY_FILE")

now() { date +%s%6N; }

# pid_of NAME prints the process last started under that name, or fails if that has ended.
# A dying process holds its ports and locks until its last thread is gone.
pid_of() {
  local pid started stat
  read -r pid started 2>/dev/null <"$LOGS/pids/$1" && read -ra stat 2>/dev/null <"/proc/$pid/stat" &&
    [ "${stat[21]}" = "$started" ] && [ "${stat[2]} ${stat[19]}" != "Z 1" ] && echo "$pid"
}

# running NAME succeeds if that process lives on. One that is on its way out is waited for.
running() {
  local pid stat exiting=4
  while pid=$(pid_of "$1"); do
    if read -ra stat 2>/dev/null <"/proc/$pid/stat" && ((!(stat[8] & exiting))); then return 0; fi
    sleep 0.1
  done
  return 1
}

start() {
  local name=$1
  shift
  "$@" >>"$LOGS/$name.log" 2>&1 </dev/null &
  echo "$! $(cut -d' ' -f22 "/proc/$!/stat" 2>/dev/null)" >"$LOGS/pids/$name"
}

# end SIGNAL PREFIX... signals the processes whose names start so, and waits until they are gone.
end() {
  local prefix file pid files=()
  for prefix in "${@:2}"; do files+=("$LOGS/pids/$prefix"*); done
  for file in "${files[@]}"; do
    if pid=$(pid_of "${file##*/}"); then kill "-$1" "$pid" 2>/dev/null || true; fi
  done
  for file in "${files[@]}"; do
    while pid_of "${file##*/}" >/dev/null; do sleep 0.1; done
    rm "$file"
  done
}

# each_node FUNCTION ARGS... calls it with node, name and slot set.
each_node() {
  : "${FIRST:?the number of the first node on this host, from 0}" "${NODES:?how many nodes all hosts run}" "${RACK:?give each host a rack, after its name in the file of hosts}"
  local slot node name
  for ((slot = 0; slot < PER_HOST; slot++)); do
    node=$((FIRST + slot))
    printf -v name n%04d "$node"
    "$@"
  done
}

agent() {
  running "agent-$name" || start "agent-$name" "$KEDGE" agent --name "$name" --domain "$RACK" --nodes "$NODES" \
    --dir "$WORK/$name" --socket "$WORK/$name.sock" \
    --listen "${LISTEN:-$ADDRESS}:$((PORT + 2 + 2 * slot))" --advertise "$ADDRESS" "$@"
}

# Ranks are bound to the cores in turn, as mpirun would do.
rank() {
  start "rank-$name" taskset -c $((slot % $(nproc))) \
    "$KEDGE" chaos rank --history "$LOGS/history.jsonl" --run "$1" --rank $((${FIRST_RANK:-$FIRST} + slot)) --size "${RANKS:-$NODES}" \
    --node "$name" --domain "$RACK" --socket "$WORK/$name.sock" --bytes "$BYTES" --pace "$PACE" \
    ${BARRIER:+--barrier "$BARRIER"} "${@:2}"
}

# fault HARM SINCE records a fault of the node that ends now.
fault() {
  printf '{"op":"fault","harm":"%s","node":"%s","call":%s,"return":%s}\n' "$1" "$name" "$2" "$(now)" >>"$LOGS/faults.jsonl"
}

sample() {
  local pid
  pid=$(pid_of "agent-$name") || return 0
  awk -v node="$name" -v now="$(now)" '{ kB[$1] = $2 } END {
    printf "{\"op\":\"sample\",\"node\":\"%s\",\"call\":%s,\"usage\":{\"buffers\":%.0f,\"heap\":%.0f}}\n",
      node, now, kB["RssShmem:"] * 1024, kB["RssAnon:"] * 1024 }' "/proc/$pid/status" >>"$LOGS/samples.jsonl" || true
}

# gauge records what the cores, the links and the disks have done so far, and the ticks of the agents and the ranks.
gauge() {
  local pids
  pids=$(awk '{ print "/proc/" $1 "/stat" }' "$LOGS"/pids/{agent,rank}-* /dev/null 2>/dev/null) || true
  # shellcheck disable=SC2086 # these paths have no spaces
  { cat /proc/stat /proc/net/{dev,snmp} /proc/diskstats $pids 2>/dev/null || true; } | awk -v now="$(now)" -v link="${LINK:-eth0}:" -v cores="$(nproc)" '
    $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; stolen = $9 }
    $1 == link { got = $2; sent = $10 }
    $3 ~ /^([sv]d[a-z]|nvme[0-9]+n1)$/ { written += $10 * 512; disk_ms += $13 }
    $1 == "Tcp:" { segments = $12; resent = $13 }
    $2 == "(kedge)" { own += $14 + $15 }
    END { printf "{\"us\":%s,\"cores\":%s,\"busy\":%.0f,\"own\":%.0f,\"stolen\":%.0f,\"sent\":%.0f,\"got\":%.0f,\"written\":%.0f,\"disk_ms\":%.0f,\"segments\":%.0f,\"resent\":%.0f}\n",
      now, cores, busy, own, stolen, sent, got, written, disk_ms, segments, resent }' >>"$LOGS/gauges.json"
}

# survey records the store's counters and the list of checkpoints. Either may be away during a fault.
survey() {
  local call
  call=$(now)
  "$KEDGE" store counters "$KEDGE_STORE" | jq -c '.unix_ms = (now * 1000 | floor)' >>"$LOGS/counters.json" || true
  "$KEDGE" list --json --timeout 5s | jq -c --argjson call "$call" \
    '{op: "list", call: $call, return: (now * 1e6 | floor), entries: map({id, step, state, pinned})}' >>"$LOGS/lists.jsonl" || true
}

every() {
  while sleep "$1"; do "${@:2}"; done
}

# empty leaves the directory, which may be a link to another disk.
empty() { [ ! -e "$WORK/$name" ] || find "$WORK/$name/" -mindepth 1 -delete; }

clear() {
  ! running "agent-$name" || { echo "host.sh: $name is still running" >&2 && return 1; }
  empty
}

# slow stops and wakes the agent so often that it misses no heartbeat.
slow() {
  ((slot == 0)) || return 0
  local pid since until=$((SECONDS + $1))
  pid=$(pid_of "agent-$name") || { echo "host.sh: $name is not running" >&2 && return 1; }
  since=$(now)
  # shellcheck disable=SC2064 # pid is local
  trap "kill -CONT $pid" EXIT
  exec 3<> <(:) # nothing ever comes, so read is a sleep that starts no process
  while ((SECONDS < until)); do
    kill -STOP "$pid"
    read -rt 0.045 -u 3 || kill -CONT "$pid"
    read -rt 0.005 -u 3 || true
  done
  fault freeze "$since"
}

case ${1:-} in
store)
  start store "$KEDGE" store serve --dir "$WORK/store" --listen "${LISTEN:-$ADDRESS}:$PORT" --servers "$SERVERS" --index "$INDEX" "${@:2}"
  running gauge || start gauge every 0.5 gauge
  ;;
agents)
  each_node agent "${@:2}"
  running "sampler-$FIRST" || start "sampler-$FIRST" every 10 each_node sample
  running gauge || start gauge every 0.5 gauge
  for harm in kill wipe; do
    if [ -e "$LOGS/since-$harm" ]; then
      each_node fault "$harm" "$(<"$LOGS/since-$harm")"
      rm "$LOGS/since-$harm"
    fi
  done
  ;;
ranks)
  : "${2:?a name for the run}"
  end TERM rank-
  each_node rank "${@:2}"
  ;;
watch)
  running events || start events "$KEDGE" events --follow --timeout 0
  running survey || start survey every 2 survey
  ;;
kill | wipe)
  [ -e "$LOGS/since-$1" ] || echo "${2:-$(now)}" >"$LOGS/since-$1"
  end KILL rank- agent-
  [ "$1" = kill ] || each_node empty
  ;;
hand-over) start hand-over "$KEDGE" chaos hand-over --history "$LOGS/history.jsonl" --after "${2:?the run that has ended}" --nodes "$NODES" "$KEDGE_STORE" ;;
fault) each_node fault "${2:?a harm, such as cut}" "${3:?when it began}" ;;
clear) each_node clear ;;
slow) each_node slow "${2:?how many seconds}" ;;
stop) end TERM "${2:+rank-}" ;;
*) sed -n '2,18s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac
