#!/bin/bash
# OLD is release 0.7. Today's agent and commands come to its running cluster.
# Right: each fails and says why, and the job loses nothing. CONTROL=1 leaves them out.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/mixed.bash"
mixed "$OLD" "$P" no-program
