#!/bin/bash
# The manual's loop ("Saving between runs") is in a round of its model. `kedge halt` answers "no run is going on", and the job goes on.
# Right (files.md tells such a job to give --stop-wait the time of one round): the job stops after its next save, with 75.
# CONTROL=1 stops it with a signal instead, which works.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >loop.sh <<M
#!/bin/bash -e
"$K" files restore --delete "$T/restart"
mkdir -p restart
for round in 1 2 3 4 5 6; do
  [ \$round != 2 ] || { touch computing; until [ -e go ]; do sleep 0.1; done; }
  sleep 1; echo \$round >restart/state
  "$K" files save "$T/restart"
done
M
chmod +x loop.sh; S=$T/store
new_store
"$K" run --store "$S" --agent "--dir $T/disk" -- ./loop.sh >log 2>&1 &
run=$!
within 120 test -e computing || no_setup "$(cat log)"
sleep 1
if [ -n "$CONTROL" ]; then kill -TERM $run; else op halt; fi
sleep 1; touch go; wait $run; status=$?; cat log
[ $status = 75 ] && right "the job stopped"
wrong "the job was not stopped, and ran to its end with status $status"
