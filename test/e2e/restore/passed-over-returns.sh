#!/bin/bash
# The store is down. Step 20 of line 1 is saved, and its two nodes go away. The job falls back to step 10, takes another course (line 2),
# and is told that step 30 is saved: step 20 is passed over. The five nodes that know this are then lost, and the other two and the store
# return. The restore gives step 20 of the abandoned line. promises.md lists this as a limit.
# Right ("no restore chooses it"): step 10 or an error, or else step 30 is not reported saved until the store knows.
# CONTROL=1: the store is back for a moment before the five nodes are lost.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
rank() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 WAIT=25 timeout 110 "$K" local exec --dir "$T/k" --rotate "$2" -- ./rank "${@:3}"; }
up() { cluster up --nodes 7 --racks 7 --restore-wait 3s "$@"; }
holders() { ls k/node*/*/bundles/*.bundle | sort > "$1"; }
up; rank a 0 10 durable || no_setup "the first run failed"; sleep 1; holders first
# A node that, like its partner, holds nothing of step 10.
at=$(on kedge status --json | /usr/bin/python3 -c "
import json, sys
used = {line.split('/')[1] for line in open('first')}
print(next(n['hello']['name'][4:] for n in json.load(sys.stdin)['nodes'] if not used & {n['hello']['name'], n['partners'][0]}))")
cluster kill store
TAG=1 rank b "$at" 20 saved || no_setup "the second run failed"; sleep 1; holders second
away=$(comm -13 first second | cut -d/ -f2 | sort -u | xargs); [[ " $away " = *" node0 "* ]] && away=${away/node0/}
cluster kill $away; sleep 4
TAG=2 rank c 0 30 saved | tee c.log
grep -q 'restored step 10' c.log || no_setup "the third run did not fall back"
if ! grep -q 'saved step 30' c.log; then
  grep -qE '^rank 0 missed (30|saved): ' c.log || wrong "the third run hung or crashed"
  cluster start store; sleep 6
  TAG=2 rank e 0 40 saved | grep 'saved step 40' || wrong "the job saves nothing after a fallback, even with the store back"
  right "the save after a fallback waited for the store"
fi
[ -n "$CONTROL" ] && { cluster start store; sleep 6; }
cluster kill --wipe $(for n in 0 1 2 3 4 5 6; do [[ " $away " = *" node$n "* ]] || echo node$n; done)
cluster down; up
out=$(rank d 0 2>&1 | tail -1)
[[ $out = *"tag 1"* ]] && wrong "after step 30 of line 2 was reported saved, the next allocation $(grep -o 'restored.*' <<< "$out"), which had been passed over"
[[ $out = *"restored step 10 tag 0"* || $out = *"restored step 30 tag 2"* || $out = *"rank 0 failed"* ]] && right "$out"
wrong "the next allocation got neither a checkpoint of the job's line nor an error: $out"
