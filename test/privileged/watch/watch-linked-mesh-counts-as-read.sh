#!/bin/bash
# A watched program names its sets by the time of day, and each has a link to the mesh. Its second run ignores the set that it is given.
# Wrong: Kedge follows the restored set's link, so any read of the mesh counts as a read of the set. Nothing is pinned, and the run that
# started over pushes out the job's work.
# Right (promise 12): the first run's last checkpoint is still kept. CONTROL=1 copies the mesh into each set.
. "$(dirname "$0")/../../lib/lib.sh" run
echo mesh >mesh
cat >../model.sh <<'M'
cat mesh >/dev/null
for hour in "$@"; do
  set=set.2030-01-01T$hour:00
  mkdir $set; echo "state $hour" >$set/state
  if [ -n "$CONTROL" ]; then cp mesh $set; else ln -s ../mesh $set; fi
done
M
job() { run --watch 'set.{time}' --start-from none --check 14 -- sh ../model.sh "$@"; }
job 10 11 12 || no_setup "the first run"
work=$(id_of 3)
[ -n "$work" ] || no_setup "no checkpoint"
job 13 && job 14 && job 15
op list
holds list "any(c['id'] == $work for c in j)" && right "the first run's checkpoint is kept"
wrong "no later run read a set, and the first run's checkpoint is deleted"
