#!/bin/bash
# Times a first and a resumed launch, in milliseconds: with no outputs, with ten of kedge_output_path, and with ten of --output.
# Each launch adds $MIB of rows to one of them. Every output must end with each step's rows once.
# shellcheck disable=SC1091,SC2034,SC2164 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh"
mib=${MIB:-250}
build launch-with-outputs.c
has_rows() { [ "$(uniq -c -w 31 "$1" | awk '{ print $1, $2 }')" = "$(seq -f "$2 %g" 20)" ]; }
for kind in none path launch; do
  mkdir "$T/$kind"; cd "$T/$kind"
  S=$T/$kind/store named=()
  [ $kind != launch ] || named=(--output=rows{0..9}.txt)
  new_store
  for launch in first resumed; do
    began=$(date +%s%3N)
    times=$(KEDGE_AGENT_DIR=$T/disk op run "${named[@]}" -- ../model $kind "$mib" 2>log) || wrong "$(cat log)"
    echo "$kind $launch: $times all $(($(date +%s%3N) - began))"
  done
  [ $kind != none ] || continue
  has_rows rows0.txt $(((mib << 20) / 640)) || wrong "rows0.txt has other rows"
  for file in rows{1..9}.txt; do has_rows "$file" 1 || wrong "$file has other rows"; done
done
right "every output has each step's rows once"
