#!/usr/bin/env bash
# Runs host.sh on every host of a file, and passes its settings on.
#
#   hosts.sh HOSTFILE store|agents|ranks|watch|kill|wipe|slow|stop ...
#
# A line of the file is a host's name, its rack, and how many nodes it runs (default 1).
# ONLY, a regular expression, picks the hosts whose whole name or rack matches.
# REMOTE is the command that runs `bash` on a host (default: ssh). The script and
# the keys go over its standard input, so the hosts need only the kedge program.
#
# A run with faults. Between them, wait until `kedge status` shows a new save.
#
#   export KEDGE=/opt/kedge/bin/kedge WORK=/local/kedge LOGS=/var/tmp/kedge-logs BYTES=200MB PACE=36s
#   export SERVERS=s0:7400,s1:7400 KEDGE_KEY_FILE=$PWD/key.pem    # in the order of servers.txt
#   export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=$(openssl rand -hex 16)
#   all() { hosts.sh hosts.txt "$@"; }
#   launch() { all ranks "$1" --even --mode auto --patience 10m; }
#   hosts.sh servers.txt store --rate 26MB/s --knee 4; kedge init 's3://kedge?known-as=hosts&endpoint=http://s0:7400'
#   all agents; ONLY=s0 hosts.sh servers.txt watch; launch first
#   ONLY=c017 all slow 110
#   ONLY=rack4 all wipe; all agents; launch second
#   all kill; all agents; launch third
#   all wipe; all agents --allocation two; launch cold
#   all stop; hosts.sh servers.txt stop
#
# Then copy each host's LOGS to logs/HOST/, for figures.py and for
# `kedge chaos check --skew 100ms --progress 7m logs/*/*.jsonl`.
set -euo pipefail

hosts=() racks=() counts=() firsts=() indexes=() index=0 nodes=0 barrier=
while read -r host rack count _ || [ -n "$host" ]; do
  [[ -n $host ]] || continue
  : "${count:=1}"
  [[ $count =~ ^[1-9][0-9]*$ ]] || { echo "hosts.sh: $host is to run '$count' nodes; give a number from 1" >&2 && exit 2; }
  if [[ $host =~ ^(${ONLY:-.*})$ || $rack =~ ^(${ONLY:-.*})$ ]]; then
    hosts+=("$host") racks+=("$rack") counts+=("$count") firsts+=("$nodes") indexes+=("$index")
  fi
  # The ranks' ports follow those of the store and the agents.
  for ((slot = 0; slot < count; slot++)); do barrier+=,$host:$((${PORT:-7400} + 2 + 2 * count + slot)); done
  nodes=$((nodes + count)) index=$((index + 1))
done < <(sed 's/[#\r].*//' "${1:?a file of host names}")
((${#hosts[@]})) || { echo "hosts.sh: $1 names no host${ONLY:+ that matches $ONLY}" >&2 && exit 2; }
shift

pids=()
for i in "${!hosts[@]}"; do
  {
    printf 'export ADDRESS=%q RACK=%q FIRST=%q PER_HOST=%q NODES=%q\n' "${hosts[i]}" "${racks[i]}" "${firsts[i]}" "${counts[i]}" "$nodes"
    printf 'BARRIER=%q INDEX=%q\n' "${barrier#,}" "${indexes[i]}"
    if [ -e "${KEDGE_KEY_FILE:-}" ]; then printf 'KEY=%q\n' "$(<"$KEDGE_KEY_FILE")"; fi
    for setting in KEDGE SERVERS AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY WORK LOGS LISTEN LINK PORT BYTES PACE; do
      if [ -n "${!setting:-}" ]; then printf 'export %s=%q\n' "$setting" "${!setting}"; fi
    done
    printf 'set --'
    printf ' %q' "$@"
    echo
    cat "$(dirname "$0")/host.sh"
  } | ${REMOTE:-ssh} "${hosts[i]}" bash &
  pids+=($!)
done
status=0
for i in "${!pids[@]}"; do
  wait "${pids[i]}" || { echo "hosts.sh: failed on ${hosts[i]}" >&2 && status=1; }
done
exit $status
