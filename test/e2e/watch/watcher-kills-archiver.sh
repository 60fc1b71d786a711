#!/bin/bash
# A watched script finishes a segment, and leaves an archiver running in a session of its own, which touches none of the watched files. Then the next segment is run.
# Wrong: its watcher kills every process that has an earlier launch's variables, even of a launch that succeeded.
# Right, as in 0.3.0: the archiver finishes. CONTROL=1 leaves the second segment out.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >segment.sh <<'M'
echo state >restart.$((KEDGE_RESTORED_STEP + 1))
[ $KEDGE_RESTORED_STEP = 0 ] || exit 0
setsid flock archiving timeout 200 sh -c 'touch begun; until [ -e go-on ] || [ ! -e begun ]; do sleep 0.05; done; touch archived' </dev/null >/dev/null 2>&1 &
until [ -e begun ]; do sleep 0.05; done
M
run --watch 'restart.{step}' --start-from none --check 6 -- sh segment.sh || no_setup "the first segment failed"
[ -n "$CONTROL" ] || run --watch 'restart.{step}' --start-from none --check 6 -- sh segment.sh || wrong "the second segment failed"
touch go-on; flock archiving true
[ -e archived ] && right "the archiver finished"
wrong "the archiver was killed"
