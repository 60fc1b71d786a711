#!/bin/bash
# Times restores of very many small tiles on another number of ranks, and checks every cell. 32 ranks on two nodes save them, and 30 restore them.
#
#   SIDES  the tiles along each side of the square: "256 512 1024"
# shellcheck disable=SC1091,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
build many-tiles.c
launch() { "$K" run --dir "$C" --max-failures 1 --ranks "$1" -- ./model "${@:2}" >log 2>&1 || wrong "the job failed: $(tail -n 5 log)"; }
slowest() { sed -n 's/^restored in //p' log | sort -n | tail -n 1; }
for side in ${SIDES:-256 512 1024}; do
  C=$T/k$side
  cluster up --nodes 2
  launch 32 "$side"
  launch 30 "$side"
  rows=$(slowest)
  launch 30 "$side" by-columns
  echo "$((side * side)) tiles: $rows s, and $(slowest) s by columns"
  cluster down
done
right "every cell was restored"
