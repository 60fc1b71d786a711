#!/bin/bash
# In Slurm, a watched script runs a coupled model, `srun -n 2 ./model ocean : -n 2 ./model ice`, whose ranks keep their restart files on their nodes'
# own disks. One node dies, and a spare takes its place. Kedge puts the dead node's files on the spare, but then sorts the step's hosts, so the
# later ranks each move by one node, and find another rank's file. The job exits with 0, and a wrong result.
# Right (B12, R8, R9, S15): each rank resumes from its own file. CONTROL=1 gives the same srun to `kedge run` directly, with no script.
# It starts a Slurm of its own, in namespaces of its own.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
new_store
export SLURM_CONF=$T/slurm.conf PATH=$P/bin:$PATH:/usr/sbin TMPDIR=$T/local KEDGE_AGENT_DIR=$T/local/kedge KEDGE_AGENT_SOCKET=$T/local/agent.sock KEDGE_AGENT_MEMORY=64MiB
{ echo 127.0.0.1 localhost; echo 10.9.0.1 head; for i in 0 1 2 3 4; do echo 10.9.0.1$i n$i; done; } > hosts
head -c 64 /dev/urandom > munge.key; chmod 600 munge.key
printf '%s\n' 'SwitchName=r0 Nodes=n[0-1]' 'SwitchName=r1 Nodes=n[2-3]' 'SwitchName=r2 Nodes=n4' 'SwitchName=top Switches=r[0-2]' > topology.conf
printf '%s\n' ClusterName=test SlurmctldHost=head SlurmUser=root SlurmdUser=root AuthInfo=socket=$T/local/munge.socket StateSaveLocation=$T/state \
  SlurmctldPidFile=$T/slurmctld.pid SlurmdSpoolDir=$T/local/spool SlurmdPidFile=$T/local/slurmd.pid TmpFS=$T/local MailProg=/bin/true \
  ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none SelectType=select/cons_tres SlurmdParameters=config_overrides \
  TopologyPlugin=topology/tree SchedulerParameters=batch_sched_delay=0,sched_interval=1 'NodeName=n[0-4] CPUs=2' 'PartitionName=all Nodes=ALL Default=YES State=UP' > slurm.conf
cat > munge.sh <<'M'
at=$1/local/munge
exec munged --force --key-file "$1/munge.key" --socket "$at.socket" --pid-file "$at.pid" --seed-file "$at.seed" --log-file "$at.log"
M
cat > node.sh <<'M'
set -eu; dir=$1 name=n$2; hostname $name
ip link add eth0 type veth peer name $name netns 1; nsenter --target 1 --net ip link set $name master switch up
ip address add 10.9.0.1$2/24 dev eth0; ip link set eth0 up; ip link set lo up
mkdir $dir/disk-$name; mount --bind $dir/disk-$name $dir/local; mount -t tmpfs shm /dev/shm
exec unshare --pid --fork --kill-child --mount-proc sh -ec 'sh $1/munge.sh $1; slurmd -D -N $0 & wait' $name $dir
M
mkdir local state && hostname head && mount --bind hosts /etc/hosts && ip link set lo up && ip link add switch type bridge &&
  ip address add 10.9.0.1/24 dev switch && ip link set switch up && sh munge.sh "$T" 2>munge.log || exit 2
slurmctld -D >ctld.log 2>&1 &
for i in 0 1 2 3 4; do unshare --net --uts --mount sh node.sh "$T" $i >n$i.log 2>&1 & node[$i]=$!; done
wait_for() { for _ in $(seq 600); do eval "$1" && return; sleep 0.1; done; tail -n 20 job.out *.log; exit 2; }
wait_for '[ "$(sinfo -h -o "%D %t" 2>/dev/null)" = "5 idle" ]'
cat > model <<'M'
#!/bin/bash -e
me=$1$SLURM_PROCID step=$KEDGE_RESTORED_STEP; owner=$me
[ $step = 0 ] || read owner < local/run/restart.$step
[ $step = 0 ] || echo "$me on $(hostname) resumes from the file of $owner"
while [ $step -lt 12 ]; do
  step=$((step + 1)); sleep 1; echo $owner > local/run/restart.$step
  [ $step != 5 ] || touch at-5
done
echo $me=$owner > result.$me
M
job='srun -n 2 ./model ocean : -n 2 ./model ice'
printf '#!/bin/sh -e\n%s\n' "$job" > script; chmod +x model script
cat > job.sbatch <<M
#!/bin/sh
#SBATCH --nodes=5 --ntasks-per-node=1 --no-kill --output=job.out
kedge run --store $T/store --spares 1 --watch 'local/run/restart.{step}' -- $([ -n "$CONTROL" ] && echo "$job" || echo ./script)
echo \$? > status
M
sbatch job.sbatch >/dev/null || exit 2
wait_for '[ -e at-5 ]'
ip link set n1 down; kill -9 ${node[1]}
wait_for '[ -s status ]'
grep -E '^kedge|resumes' job.out
grep -q 'resumed from' job.out || exit 2
[ "$(cat status)" = 0 ] && awk -F= '$1 != $2 { bad = 1 } END { exit bad || NR != 4 }' result.* && { echo "RIGHT: each rank resumed from its own file"; exit 0; }
echo "WRONG: exit $(cat status), and the ranks ended with these ranks' states:" $(cat result.*); exit 1
