#!/bin/bash
# Changes a job's allocation three times, each with a random fault or command at a random stage, and then checks its bytes, rows, pins,
# exit statuses and runtime lost. Needs root. The trial has its own network and process IDs, so nothing outlives it.
#
#   TRIAL  a seed, and then any of the choices that the log shows, as in "7 stage=handing fault=freeze side=new"
# Needs: nftables
# shellcheck disable=SC1091,SC2154,SC2086,SC2016 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" own-network
build hand-over-faults.c
HOME=$T unshare --pid --fork --kill-child --mount-proc bash -c 'python3 "$@"; exit' - "$HERE/hand-over-faults.py" ${TRIAL:-$RANDOM}
