#!/bin/bash
# A PBS job's server does not answer as `kedge run` starts, and is back a moment later. The job's wall time is about to run out.
# Wrong: `kedge run` never asks again, and runs with no deadline. PBS would kill it with no last checkpoint or drain.
# Right: it stops with 75. With CONTROL=1 the server always answers.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 job
printf '%s\n' a1 b1 >nodes
control || touch away
cat >bin/qstat <<END
#!/bin/sh
! rm $T/away 2>/dev/null && echo '{"Jobs":{"7.server":{"Resource_List":{"walltime":"00:00:15"},"stime":$(date +%s)}}}'
END
chmod +x bin/qstat
PBS_JOBID=7.server PBS_NODEFILE=$T/nodes timeout --foreground -s KILL 100 env -C job \
  kedge run --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" 1 9 >job/log 2>&1; status=$?
cat job/log
[ $status = 75 ] || wrong "status $status"
right "status 75"
