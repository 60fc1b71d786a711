#!/usr/bin/env bash
# Runs host.sh on every host of a file, and passes its settings on.
#
#   hosts.sh HOSTFILE store|agents|ranks|watch|wipe|slow|stop ...
#
# A line of the file is a host's name, and then how many nodes it runs, if not $PER_HOST.
# ONLY, a regular expression, picks some of the hosts by their whole names.
# REMOTE is the command that runs `bash` on a host (default: ssh). The script and
# the secret go over its standard input, so the hosts need only the kedge program.
set -euo pipefail

hosts=() counts=() firsts=() nodes=0
while read -r host count _ || [ -n "$host" ]; do
  [[ -n $host ]] || continue
  : "${count:=${PER_HOST:-1}}"
  [[ $count =~ ^[1-9][0-9]*$ ]] || { echo "hosts.sh: $host is to run '$count' nodes; give a number from 1" >&2 && exit 2; }
  if [[ $host =~ ^(${ONLY:-.*})$ ]]; then hosts+=("$host") counts+=("$count") firsts+=("$nodes"); fi
  nodes=$((nodes + count))
done < <(sed 's/[#\r].*//' "${1:?a file of host names}")
((${#hosts[@]})) || { echo "hosts.sh: $1 names no host${ONLY:+ that matches $ONLY}" >&2 && exit 2; }
shift

pids=()
for i in "${!hosts[@]}"; do
  {
    printf 'export ADDRESS=%q FIRST=%q PER_HOST=%q NODES=%q\n' "${hosts[i]}" "${firsts[i]}" "${counts[i]}" "$nodes"
    for setting in KEDGE KEDGE_STORE KEDGE_STORE_SECRET WORK LOGS LISTEN PORT RACK_SIZE BYTES MEMORY PACE GOMAXPROCS; do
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
