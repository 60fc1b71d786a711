#!/bin/bash
# What a save and the loss of a node cost a model whose set-up is computed at each launch, remembered, or protected in every checkpoint.
# $NODES nodes share $RANKS ranks, each with $MIB of state and $SET_UP_MIB of set-up, which takes $SET_UP_S. $MODES may name fewer ways.
# shellcheck disable=SC1091,SC2164 # like the script tests, it has their library
. "$(dirname "$0")/../lib/lib.sh" local
build set-up.c
nodes=${NODES:-4} ranks=${RANKS:-16}
has() { [ "$(grep -c "^$1" times)" -ge "$2" ]; }
for mode in ${MODES:-compute remember protect}; do
  mkdir "$T/$mode"; cd "$T/$mode"; touch times; C=$PWD/k S=$PWD/k/store
  cluster up --nodes "$nodes" --racks 4 --spares 1
  "$K" run --dir "$C" --spares 1 --ranks "$ranks" -- "$T/model" "$mode" "${MIB:-128}" "${SET_UP_MIB:-64}" "${SET_UP_S:-5}" >log 2>&1 & job=$!
  await has "done" "$ranks"
  stored=$(du -sm "$S" | cut -f1) killed=$(date +%s.%N)
  cluster kill node2
  await has up $((2 * ranks))
  disown $job; kill -9 $job; cluster down
  awk -v mode="$mode" -v killed="$killed" -v stored="$stored" '$2 > most[$1] { most[$1] = $2 } $1 == "saved" { saving += $2; saves++ }
    END { printf "%s: %.3f s from the fault to the first step; %.3f s to saved; %d MiB in the store", mode, most["up"] - killed, saving / saves, stored
          if (mode == "remember") printf "; %.3f s to remember, %.3f s to recall", most["remembering"], most["recalling"]; print "" }' times
  rm -r "$C"
done
