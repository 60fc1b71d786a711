#!/bin/bash
# A model sizes an array for the worst case, and uses 8 MiB of 128. It is a region, a field, a strided field, or a block that is resharded.
# Wrong: a restore writes zeros over all of it, so a memory limit that held the first launch would not hold the second.
# Right: the resumed rank has at most 16 MiB more than the first. Memory that held other bytes still gets its zeros (promise 3).
. "$(dirname "$0")/../../lib/lib.sh" agents
build sparse.c rank
for kind in region field strided block; do
    S=$T/$kind.store store_made=
    agent $kind r0 A --nodes 1; up 1
    ranks=$kind; [ $kind != block ] || ranks="block block"
    play first.$kind "$ranks" $kind 1 0 || no_setup "$(cat first.$kind)"
    play second.$kind $kind $kind 2 0 && play third.$kind "$ranks" $kind 3 255 || wrong "$kind: $(cat second.$kind third.$kind)"
    first=$(sort -n first.$kind | tail -n 1) second=$(cat second.$kind)
    echo "$kind: the rank had $first MiB of its own when it saved, and $second MiB after the restore"
    ((second <= first + 16)) || filled+=" $kind"
    stop $kind
done
[ -z "$filled" ] || wrong "the restore filled the untouched pages of:$filled"
