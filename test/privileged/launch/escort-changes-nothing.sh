#!/bin/bash
# `kedge run` has srun start each task through `kedge sigwatch`. Each srun below is run by itself, and then under `kedge run`.
# Wrong: a task's name, arguments, signals, limits, descriptors or status differ, or a program that signals its own group is not called finished.
# Right: all are the same. CONTROL=1 changes nothing.
# Needs: slurm-wlm munge iproute2 util-linux procps.
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
cp /bin/cat local-cat
echo '0-1 /bin/echo %t' >programs
cat >describe <<'M'
#!/bin/bash
echo "$SLURM_JOB_NAME $(squeue -h -s "$SLURM_JOB_ID.$SLURM_STEP_ID" -o %j) $0 [$1] [$2] $(ulimit -n) $(greet)"
M
chmod +x describe
cat >steps <<'M'
greet() { echo hello; }; export -f greet
ulimit -Sn 999
step() { kedge launch -- srun -n 2 "$@" 2>errors | sort; echo "status ${PIPESTATUS[0]} $(grep -om1 'Segmentation fault' errors)"; }
step ./describe '' 'a b'
step -J named ./describe
step cat /proc/self/cmdline
step local-cat /proc/self/cmdline
step grep -E '^Sig(Blk|Ign)' /proc/self/status
step ls /proc/self/fd
step --multi-prog programs
step -o %x.log echo logged; cat ocean.log; rm ocean.log
step -K0 sh -c 'exit 3'
step -K0 sh -c 'kill -SEGV $$'
step -K0 ./missing
kedge launch -- srun -n 1 sh -c 'trap "" USR1; kill -USR1 0'
M
sbatch -J ocean -n 2 -o out --wrap "bash steps >alone; $run -- bash steps >escorted; echo status \$?" || no_setup "sbatch"
await grep -s ^status out; cat out; tr '\0' ' ' <alone
grep -aq '^ocean describe .*hello' alone || no_setup "the steps did not run"
diff -a alone escorted || wrong "the tasks differ"
grep -q '^status 0' out || wrong "$(grep ^status out)"
right "the tasks are the same"
