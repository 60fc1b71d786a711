#!/bin/bash
# On a file system that keeps whole seconds, an output of the same size follows a checkpoint at its paths within a second, and is torn.
# Rank 0's file has the checkpoint's size and time, so a restart with SCR_GLOBAL_RESTART=1 leaves it there and reads it.
# Right (promise 3): both ranks get the checkpoint. CONTROL=1 uses an ordinary file system.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
control || whole_seconds
for way in SCR_CACHE_BYPASS=0 SCR_FLUSH=1; do
  export "${way?}"
  must restart state checkpoint step1 state tick checkpoint step2 state torn final state
  SCR_GLOBAL_RESTART=1 scr restart state
  [ "$(got)" = "step2 step2" ] || wrong "with $way the ranks read $(got)"
done
right "both ranks read the checkpoint"
