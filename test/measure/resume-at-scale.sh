#!/bin/bash
# Runs a job on many real agents, kills the leader and then a rack, and gives the seconds from each kill to the next saved checkpoint.
# The job calls for one at once. The rack's figure includes the relaunch on a spare rack, and a restore of which every byte is checked.
#
#   NODES   agents in racks of 32, the spare rack included, each with one rank of 16 KiB: 256. Allow a core for every 100.
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
working=$((${NODES:-256} - 32))
build resume-at-scale.c
cluster up --nodes "$working" --racks $((working / 32)) --spares 32 --plain-store --restore-wait 30s
: >saved
"$K" run --dir "$T/k" --spares 32 --ranks "$working" -- ./model >job.log 2>&1 &

saves=0
has_saved() { [ "$(wc -l <saved)" -ge "$saves" ]; }
leader() { "$K" status --store "$S" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["leader"])'; }
spare_leads() { [ "$(leader | tr -cd 0-9)" -ge "$working" ]; }
# measure NAME COMMAND...
measure() {
  local start=$EPOCHREALTIME
  "${@:2}"
  saves=$((saves + 1))
  await has_saved
  figures+="$1 $(awk -v start="$start" 'END { printf "%.2f", $1 - start }' saved) s; "
}
kill_and_call() { cluster kill "$1" && touch save; }

measure start true
await spare_leads
sleep 5 # the figures are for a cluster that has settled
measure save touch save
sleep 2
measure "killed leader" kill_and_call "$(leader)"
cluster start all
sleep 5
measure "killed rack" cluster kill rack1
[ ! -e differs ] || wrong "a rank restored other bytes than it saved"
right "${figures}with $((working + 32)) agents"
