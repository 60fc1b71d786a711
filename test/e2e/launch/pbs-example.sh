#!/bin/bash
# examples/pbs/job.pbs runs under an imitation of PBS, of ssh and of MPICH's mpiexec.
#
# Right: it stops at once with 75 if its wall time has run out. Otherwise it has two ranks on each of the node file's first four hosts, and the fifth replaces one that dies.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 job
cp model racks.txt job
printf '%s.site\n' a1 a1 b1 b1 a2 a2 b2 b2 a3 a3 >nodes
cat >bin/qstat <<'END'
#!/bin/sh
[ "$*" = "-f -F json 7.server" ] || exit 2
echo '{"Jobs":{"7.server":{"Resource_List":{"nodect":5,"walltime":"12:00:00"},"stime":'"$BEGAN"'}}}'
END
cat >bin/mpiexec <<'END'
#!/bin/bash
[ "$1 $3" = "-machinefile -n" ] || exit 2
rank=0
for host in $(cat "$2"); do ssh "$host" "KEDGE_RANK=$((rank)) KEDGE_SIZE=$4 exec $5 1 2" & ((rank++)); done
for each in $(jobs -p); do wait "$each" || exit; done
END
chmod +x bin/*
export PBS_JOBID=7.server PBS_NODEFILE=$T/nodes PBS_O_WORKDIR=$T/job

BEGAN=$(date -d '-12 hours' +%s) bash "$ROOT/examples/pbs/job.pbs" >job/log 2>&1
[ $? = 75 ] && ! said job 'launch 1' || fails "the job did not stop at the end of its wall time"

BEGAN=$(date +%s) bash "$ROOT/examples/pbs/job.pbs" >job/log 2>&1 & job=$!
soon "the job did not save" said job 'saved step 1'
said job 'launch 1: 8 ranks on ' && said job 'agents on a1.site, b1.site, a2.site, b2.site, a3.site' || fails "the job is not on its nodes"
touch "$(nodes_of job | cut -d' ' -f2).off"
soon "the job did not resume" said job 'from step 1'
rm job/hold1
wait "$job" && said job 'saved step 2' && said job 'a3.site takes the place' || fails "the job did not finish on its spare"
right "the job took its hosts, ranks and deadline from PBS"
