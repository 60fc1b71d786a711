#!/bin/bash
# A script starts its model by hand, on another machine with its own client of the file system. It holds the model's output open through the second start, and adds a last line.
# Wrong: that line goes into rows.0.kedge-old, the output lacks it, and the model ends with 0 and says nothing.
# Right (promise 15): the line follows the steps, or the second start is refused. With CONTROL=1 the script opens the file only for its line.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
. "$HERE/diarist.sh.inc"
cluster up --nodes 2 --racks 2
build faultyfs.c faultyfs
mkdir job remote; ./faultyfs "$T/job" "$T/remote" &
first_at_exit "umount --lazy $T/remote"
await mountpoint -q remote
cd job
by_hand() { on env -C ../remote HOW=path KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_RUN="run$1" unshare --pid --fork --mount-proc ../model "$1" 5>&-; }
by_hand 10 || no_setup "status $?"
control || exec 5>>rows.0
by_hand 20 || { control && wrong "the second start failed"; right "refused"; }
control && exec 5>>rows.0
echo end >&5
[ "$(xargs <rows.0)" = "header $(seq 20 | xargs) end" ] && right "the script's line follows the steps"
wrong "the script's line is only in $(grep -rlax end .)"
