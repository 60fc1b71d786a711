#!/bin/bash
# OLD is release 0.4. Its agent, its commands and a program with its libkedge.a come to today's running cluster.
# Right: each fails and says why, and the job loses nothing. CONTROL=1 leaves them out.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/mixed.bash"
mixed "$P" "$OLD"
