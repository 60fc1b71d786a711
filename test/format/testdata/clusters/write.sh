#!/bin/bash
# write.sh PREFIX OUT [CFLAGS]: has the Kedge in PREFIX write a store and two nodes' disks to the new directory OUT.
# Steps 10 and 20 are durable, 30 and 40 are only saved, and 10 and 30 are pinned. Release 0.1.0 needs -DUNTYPED.
set -euo pipefail
prefix=$(realpath "$1") out=$2
kedge=$prefix/bin/kedge dir=$(mktemp -d /var/tmp/fixture-XXXX)
trap '"$kedge" local down --dir "$dir"; rm -r "$dir"' EXIT
mkdir "$out"
cc -o "$dir/job" "$(dirname "$0")/job.c" "${@:3}" -I"$prefix/include" -L"$prefix/lib" -Wl,-rpath,"$prefix/lib" -lkedge

job() {
  local pids=()
  for rank in 0 1; do
    "$kedge" local exec --dir "$dir" --rotate "$rank" -- env KEDGE_RUN="step$1" KEDGE_RANK="$rank" KEDGE_SIZE=2 "$dir/job" "$@" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

"$kedge" local up --dir "$dir" --nodes 2 --racks 2
job 10 durable pin
job 20 durable
"$kedge" local kill --dir "$dir" store
job 30 saved pin
job 40 saved
"$kedge" local kill --dir "$dir" all

# The test makes new credentials, and names the nodes' directories after the store's new place.
cp -r "$dir/store" "$out/store"
rm -rf "$out/store/credentials.pem" "$out/store/reserve"
for node in node0 node1; do cp -r "$dir/$node"/store-* "$out/$node"; done
find "$out" -name '*.part' -delete
