#!/bin/bash
# OLD is release 0.4, and its cluster runs. Today's agent, commands and a program with today's libkedge.a come to it.
# Right: each fails and says why, and the job loses nothing. CONTROL=1 leaves them out.
. "$(dirname "$0")/../../lib/lib.sh" agents
. "$HERE/mixed.bash"
mixed "$OLD" "$P"
