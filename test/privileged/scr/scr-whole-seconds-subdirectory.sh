#!/bin/bash
# On a file system that keeps whole seconds, with SCR_CACHE_BYPASS=1, two checkpoints route one directory within a second, and have their
# files in a subdirectory. The wait looks only at the routed directory's own time, so SCR_Delete of the first deletes the second's only files.
# Right: the newest checkpoint stays. CONTROL=1 has the files directly in the routed directory.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
whole_seconds
export SCR_CACHE_BYPASS=1
files=restart//level0/state; control && files=restart//state
# Several tries, since a slow machine may take a second for a checkpoint.
for n in 1 2 3; do
  must restart $files checkpoint a$n $files tick tick checkpoint b$n $files checkpoint c$n $files delete b$n
  scr restart $files
  [ "$(got)" = "c$n c$n" ] || wrong "the ranks read '$(got)', and these files are left: $(find . -name 'state.*')"
done
right "both ranks read the newest checkpoint"
