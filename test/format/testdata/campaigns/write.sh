#!/bin/bash
# write.sh PREFIX OUT: has the Kedge in PREFIX write a campaign's store and its archive to the new directory OUT.
# Legs 1 and 2 have finished, at steps 10 and 20. Step 10 is pinned, and the archive has both.
set -euo pipefail
prefix=$(realpath "$1") out=$2
kedge=$prefix/bin/kedge dir=$(mktemp -d /var/tmp/fixture-XXXX)
trap 'rm -r "$dir"' EXIT
mkdir "$out"
cc -o "$dir/job" "$(dirname "$0")/../clusters/job.c" -I"$prefix/include" -L"$prefix/lib" -Wl,-rpath,"$prefix/lib" -lkedge

"$kedge" init "$dir/store"
"$kedge" run --store "$dir/store" --ranks 2 --leg 1 -- "$dir/job" 10 durable pin
"$kedge" run --store "$dir/store" --ranks 2 --leg 2 -- "$dir/job" 20 durable
"$kedge" archive --store "$dir/store" --step 10,20 "$dir/archive"

cp -r "$dir/store" "$dir/archive" "$out"
rm -rf "$out"/*/credentials.pem "$out"/*/reserve
