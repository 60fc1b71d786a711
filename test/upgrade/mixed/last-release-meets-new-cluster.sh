#!/bin/bash
# OLD is release 0.6. Its agent and its commands come to today's running cluster.
# Right: each fails and says why, and the job loses nothing. CONTROL=1 leaves them out.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/mixed.bash"
mixed "$P" "$OLD" no-program
