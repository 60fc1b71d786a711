#!/bin/bash
# A script saves with `kedge files`. In its first round it copies the mesh in with `cp -r`, from a read-only store of inputs. It is killed once in that round.
# Wrong: the next restore cannot move the read-only directory aside. Every launch fails with "permission denied", and the job gives up.
# Right ("the directory is left as the job first found it"): the job starts again, and finishes. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../loop <<'SH'
set -e
at=$(kedge files restore restart)
[ -e restart/mesh ] || { mkdir -p restart && cp -r inputs/mesh restart; }
[ -n "$CONTROL" ] || [ "$KEDGE_LAUNCH" != 1 ] || kill -9 $$
echo 1 >restart/state
kedge files save --after "$at" restart
SH
mine "mkdir -p inputs/mesh; echo points >inputs/mesh/points; chmod -R a-w inputs"
run -- bash ../loop; status=$?
cat "$T/log"
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ -e restart/state ] && right "the job finishes"
wrong "the job gave $status: $(grep -m1 'denied\|has changed' "$T/log")"
