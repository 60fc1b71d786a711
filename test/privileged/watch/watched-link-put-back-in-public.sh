#!/bin/bash
# Each set of a watched program has a link to the bathymetry, which lies in a directory of mode 700. The sets are purged, and the job resumes.
# Wrong: the link comes back as a copy of the bathymetry, with that file's mode 644, in the job's open directory. Every user can read it.
# Right (promise 10): nobody can read it who could not before. CONTROL=1 leaves out the purge.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model <<'SH'
step=$((KEDGE_RESTORED_STEP + 1))
echo "state $step" >state.$step && ln -s survey/depths depths.$step
SH
mine "mkdir -m 700 survey; echo private soundings >survey/depths"
job() { run --watch 'state.{step}' --watch 'depths.{step}' --start-from none --check 26 -- sh ../model || no_setup "the job: $(cat "$T/log")"; }
job
[ -z "$(exposed "private soundings")" ] || no_setup "open from the start"
control || mine "rm state.1 depths.1"
job
ls -lA
open=$(exposed "private soundings")
[ -z "$open" ] && right "no other user can read the bathymetry"
wrong "another user can read $open"
