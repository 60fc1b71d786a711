#!/bin/bash
# SIGTERM reaches both `kedge run` and a watched model, as when a service manager or a scheduler signals every process of a job.
# The model renames each restart file into place, and on SIGTERM leaves in good order, with 0, at step 3 of 100. `kedge run` has logged
# "stopping: got a signal", and yet says "the job finished" and exits with 0.
# Right: 75, as for a program that calls Kedge. CONTROL=1 signals only `kedge run`.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.sh <<'M'
#!/bin/bash
trap 'exit 0' TERM
echo $$ >pid
for s in $(seq 100); do
  while [ "$s" = 4 ] && [ ! -e go ]; do sleep 0.1; done
  echo "$s" >new; mv new state.cpt; sleep 0.5
done
touch finished
M
chmod +x model.sh; S=$T/store; new_store
"$K" run --store "$S" --agent "--dir $T/disk" --watch state.cpt --start-from none --check 2 -- ./model.sh >log 2>&1 &
run=$!
has() { [[ " $(steps durable --store-only 2>/dev/null) " = *" $1 "* ]]; }
within 120 has 3 || no_setup "$(cat log)"
sleep 1; kill -TERM $run
within 120 grep -q stopping log || no_setup "$(cat log)"
if [ -n "$CONTROL" ]; then touch go; else kill -TERM "$(cat pid)"; fi
wait $run; status=$?; cat log
[ ! -e finished ] || no_setup "the model finished"
[ $status = 75 ] && right "exit status 75"
wrong "exit status $status for a job that a signal stopped at step 3 of 100"
