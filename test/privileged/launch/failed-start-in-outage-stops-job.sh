#!/bin/bash
# The store is down, and every node has its checkpoint. The model crashes once, and its next start fails before the restore, as a flaky mpirun's does.
# Wrong: the failure is put down to the store, so no third launch is made. The job idles for the rest of the outage, and stops after --node-wait.
# Right (ST3, faults.md: saves and restores go on while the store is down): it resumes from its nodes. With CONTROL=1 the second start does not fail.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job served
rm -r "$S"; serve_store
S=$served run_flags[1]=$served; new_store
cat >start <<M
#!/bin/sh
[ "\$KEDGE_LAUNCH" != $(control && echo 0 || echo 2) ] || exit 1
exec ./model 1024
M
chmod +x start
begin a --hosts 'a[1-3]' --node-wait 30s -- ./start
save_up_to a 1
kill -9 "$server"
save_up_to a 2
says a 'store.*(refused|down|answer|fail)'
kill -9 "$(pgrep -of '^./model 1024')" # only this script's processes are in sight
is_settled() { said a 'resumed from' || said a 'waited 30s' || is_over "$a"; }
within 120 is_settled; cut -c1-260 a.log
said a 'resumed from' && right "it has resumed from its nodes"
said a 'launch 2' || no_setup "no second launch"
wrong "it has not resumed, though its nodes have step 2: $(grep -E 'waiting for|waited' a.log | tail -n 1 | cut -c25-200)"
