#!/bin/bash
# The job is a script, `mpirun ./model | tee model.log`, so its status is tee's. A node dies at step 33 of 200, and mpirun ends the other ranks,
# none of which has called kedge_close. If `kedge run` learns of the exit and of the lost node in one look, it says "the job finished", and exits
# with 0. By itself that takes a script that ends 0.3 s after the node (about 1 try in 10); here `kedge run` is paused for a second to be sure of it.
# Right (docs/run.md: "70 if the program exits with 0, but did not call kedge_close"): a relaunch that finishes, or status 70 or 75.
# CONTROL=1 kills only the rank and not its node, for which Kedge does give 70.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" local
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_btl=self,vader OMPI_MCA_mpi_yield_when_idle=1
build mpi-counter.c
cat > job.sh <<'M'
#!/bin/bash -e
echo $PPID > supervisor
mpirun -n 4 sh -c 'echo $$ > pid.$OMPI_COMM_WORLD_RANK; exec ./model' 2>&1 | tee -a model.log
M
chmod +x job.sh
for try in 1 2 3 4 5; do
  "$K" local down --dir "$T/k" >/dev/null 2>&1; rm -rf k at-33 finished
  "$K" local up --dir "$T/k" --nodes 5 --racks 5 >/dev/null || no_setup
  victim=2; "$K" local exec --dir "$T/k" -- "$K" status | grep -q 'leader node2' && victim=1
  timeout -k 5 110 "$K" run --dir "$T/k" --ranks 4 --spares 1 --launcher -- ./job.sh >log 2>&1 & run=$!
  for _ in $(seq 6000); do [ -e at-33 ] && break; sleep 0.02; done
  [ -e at-33 ] || { kill $run; no_setup "$(cat log)"; }
  kill -STOP $(cat supervisor)
  if [ -n "$CONTROL" ]; then kill -9 $(cat pid.$victim); else "$K" local kill --dir "$T/k" node$victim >/dev/null; fi
  sleep 1; kill -CONT $(cat supervisor)
  wait $run; rc=$?; statuses="$statuses $rc"
  grep '^kedge' log
  [ $rc = 124 ] && no_setup
  case $rc in 0|70|75) ;; *) wrong "kedge run failed with status $rc: $(tail -1 log)";; esac
  [ $rc = 0 ] && [ ! -e finished ] && wrong "exit 0, though the model was killed at step 33 of 200: $(tail -1 log)"
done
echo "RIGHT: never 0 for an unfinished job; the statuses were$statuses"
