#!/bin/bash
# Two nodes have 8 ranks each, with 8 MiB of state in 65,536 named arrays, which snapshots.md allows. The agents have --memory 200MiB. They
# checkpoint every 2 s, with no fault. Each agent grows to well over 1 GiB, since nothing counts or bounds what it keeps for each region.
# Right (promise 7): at most the cap, plus 384 MiB, plus a quarter of the node's 64 MiB: 600 MiB. The checkpoints must still be saved.
# CONTROL=1: the same state is in 64 arrays.
# Writes about 5 GB.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build busy.c busy; cluster up --nodes 2 --racks 2 --plain-store --memory 200MiB
timeout -k 10 240 "$K" run --dir "$T/k" --ranks 16 --max-failures 1 -- ./busy 8 15 2000 noise $([ -n "$CONTROL" ] && echo 64 || echo 65536) >log 2>&1; rc=$?; uniq -c log | cut -c1-200 | tail -5
grep -q 'calls\|error' log || no_setup "$(tail -1 log)"
awk '/ calls, / && $3 < $1 { n++ } END { exit n < 16 }' log && on kedge list | grep -qE '^ *[0-9]+ .*(saved|durable)' || wrong "the ranks were refused, or saved nothing; exit $rc"
peak=$(for pid in $(ls k/run/pids/node*/server/ | grep -o '^[0-9]*'); do awk '/VmHWM/ { print int($2 / 1024) }' /proc/$pid/status; done | sort -n | tail -1)
[ -n "$peak" ] || no_setup "no agent is left"
((peak <= 600)) && right "an agent's peak was $peak MiB"
wrong "an agent's peak was $peak MiB, where promise 7 allows 600"
