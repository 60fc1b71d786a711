#!/usr/bin/env bash
# Runs host.sh on every host of a file, one name a line, and passes its settings on.
#
#   hosts.sh HOSTFILE store|agents|ranks|watch|wipe|slow|stop ...
#
# REMOTE is the command that runs `bash` on a host (default: ssh). The script and
# the secret go over its standard input, so the hosts need only the kedge program.
set -euo pipefail

mapfile -t hosts < <(tr -d '\r' <"${1:?a file of host names}" | awk '$1 !~ /^#/ && NF { print $1 }')
shift
pids=()
for index in "${!hosts[@]}"; do
  {
    printf 'export INDEX=%q HOSTS=%q ADDRESS=%q\n' "$index" "${#hosts[@]}" "${hosts[index]}"
    for setting in KEDGE KEDGE_STORE KEDGE_STORE_SECRET WORK LOGS LISTEN PORT PER_HOST HOSTS_PER_RACK BYTES MEMORY PACE; do
      if [ -n "${!setting:-}" ]; then printf 'export %s=%q\n' "$setting" "${!setting}"; fi
    done
    printf 'set --'
    printf ' %q' "$@"
    echo
    cat "$(dirname "$0")/host.sh"
  } | ${REMOTE:-ssh} "${hosts[index]}" bash &
  pids+=($!)
done
status=0
for index in "${!pids[@]}"; do
  wait "${pids[index]}" || { echo "hosts.sh: failed on ${hosts[index]}" >&2 && status=1; }
done
exit $status
