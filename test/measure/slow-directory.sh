#!/bin/bash
# Runs `kedge bench store $FLAGS` on a directory that takes $MB_PER_S, and $MILLISECONDS for each operation. It then counts the operations on checkpoints.
# Needs: root, libfuse3-dev fuse3 pkg-config
# shellcheck disable=SC1091,SC2086 # like the script tests, it has their library; FLAGS is several words
. "$(dirname "$0")/../lib/lib.sh" slowfs
slow_store "${MILLISECONDS:-50}" "${MB_PER_S:-100}"
"$K" bench store --dir "$T" --mount "$S" --rate "${MB_PER_S:-100}MB/s" $FLAGS || wrong "the benchmark failed"
right "$(grep /checkpoints "$T/operations" | cut -d' ' -f1 | sort | uniq -c | xargs)"
