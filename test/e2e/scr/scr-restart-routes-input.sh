#!/bin/bash
# A program with SCR_CACHE_BYPASS=1 routes two more files during its restart: a mesh that it once wrote as an output, and an input
# that has the same last name as its state. Each is taken for a file of another step, and the job cannot restart. It could with 0.3.0.
# Right: it restarts. CONTROL=1 routes only the state.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
export SCR_CACHE_BYPASS=1
mkdir input && echo input | tee input/state.0 >input/state.1
must restart step1/state output mesh mesh checkpoint step1 step1/state
for more in ,mesh ,input/state; do
  control && more=
  scr restart step1/state$more || wrong "it could not restart when it routed step1/state$more"
done
right "it restarted"
