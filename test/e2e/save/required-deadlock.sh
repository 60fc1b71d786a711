#!/bin/bash
# Two ranks share a node whose agent has the documented --memory: 1.25 times the state. Each takes two checkpoints with KEDGE_REQUIRED,
# and one rank is half a second behind. There is no fault. The rank that is ahead takes the other's idle buffer for its second call.
# The late rank then waits for a buffer that only its own call can free. All ranks stand still for the whole --attempt-deadline (here an hour),
# and both required checkpoints are skipped.
# Right (kedge.h: KEDGE_REQUIRED "wait for room instead of skipping"; docs/reference/memory.md on --memory): both are saved.
# CONTROL=1: no rank is behind, and all rest for half a second between the two calls.
# Writes about 3 GB.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
build state.c state
cluster up --nodes 2 --racks 2 --plain-store --memory 200MiB -- --attempt-deadline 1h
for r in 0 1 2 3; do
  late=; [ $r = 1 -a -z "$CONTROL" ] && late=sleep0.5
  apart=; [ -n "$CONTROL" ] && apart=sleep0.5
  KEDGE_RUN=r1 KEDGE_RANK=$r KEDGE_SIZE=4 timeout 240 "$K" local exec --dir "$T/k" -- ./state noise 80 r1 saved110 sleep1 $late r2 $apart r3 saved130 >> log 2>&1 &
done
SECONDS=0; wait; sort -s -k2,2 log | cut -c1-150
[ "$(grep -c 'saved110: rc 0' log)" = 4 ] || no_setup "the first checkpoint was not saved"
[ "$(grep -c -e 'r2: rc 0' -e 'saved130: rc 0' log)" = 8 ] && right "both were saved, in $SECONDS s"
wrong "the ranks stood still for $SECONDS s; $(grep 'rank 1 r2' log)"
