#!/bin/bash
# OLD is release 0.4.0, whose Fortran module saves arrays of every type, a whole derived type and a file.
# Right (promise 3): kedge_field and kedge_old_bytes load the same values, and the job goes on from them.
. "$(dirname "$0")/../../lib/lib.sh" local
. "$HERE/upgrade.bash"
load_release 4
