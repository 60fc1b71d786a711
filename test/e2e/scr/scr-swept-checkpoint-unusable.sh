#!/bin/bash
# All ranks route one directory, and each checkpoint adds files with new names to it, which are its only copy. The next checkpoint moves
# them to .kedge-kept, so the job cannot go back to it, even if it is pinned. With 0.3.0 it could.
# Right: the job goes back, and forward again. CONTROL=1 routes the files.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
export SCR_CACHE_BYPASS=1
dir=restart//; control && dir=restart/
must restart ${dir}one checkpoint one ${dir}one checkpoint two ${dir}two
for name in one two; do
  SCR_CURRENT=$name scr restart $dir$name
  [ "$(got)" = "$name $name" ] || wrong "asked for $name, the ranks read: $(got)"
done
right "both checkpoints can be restarted from"
