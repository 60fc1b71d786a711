#!/bin/bash
# A PBS job was submitted with `qsub -v MEMBER=005`. Some releases of qstat print such a value as a bare number, which is not valid JSON.
# The job's wall time is about to run out.
# Wrong: `kedge run` cannot read any of the answer, logs one line, and runs with no deadline. PBS would kill it with no last checkpoint or drain.
# Right: it stops with 75 in time, or refuses to start. CONTROL=1 has the value in quotes.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 job
printf '%s\n' a1 b1 >nodes
value=005 began=$(date +%s)
control && value='"005"'
cat >bin/qstat <<END
#!/bin/sh
case "\$*" in
  *json*) echo '{"Jobs":{"7.server":{"Resource_List":{"walltime":"00:00:15"},"stime":$began,"Variable_List":{"MEMBER":$value}}}}' ;;
  *) printf 'Job Id: 7.server\n    Resource_List.walltime = 00:00:15\n    stime = %s\n    Variable_List = MEMBER=005\n' "\$(date -d @$began '+%a %b %e %T %Y')" ;;
esac
END
chmod +x bin/qstat
PBS_JOBID=7.server PBS_NODEFILE=$T/nodes timeout --foreground -s KILL 40 env -C job \
  kedge run --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" 1 9 >job/log 2>&1; status=$?
cat job/log
[ $status != 137 ] || wrong "the job still ran 25 s after the end of its wall time"
right "status $status"
