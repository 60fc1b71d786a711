# A private Slurm whose controller runs on its one node, with a new store. Needs root, and slurm-wlm munge iproute2 util-linux.
# Before loading it, a script may set SECOND=1 for a second node, and NODE, TRACK, GRACE or MORE_CONF for slurm.conf.
# It gives `state JOB`, `over JOB`, and in $run the start of a `kedge run` for a job's script.
mkdir state own own1; new_store
export SLURM_CONF=$T/slurm.conf TMPDIR=$T/own
hostname n0; ip link set lo up
ip link add wire type veth peer name other && ip address add 10.9.0.1/24 dev wire && ip link set wire up && ip link set other up || no_setup "no network"
printf '127.0.0.1 localhost\n10.9.0.1 n0\n10.9.0.2 n1\n' >hosts; mount --bind hosts /etc/hosts
mount -t tmpfs shm /dev/shm
head -c 64 /dev/urandom >munge.key; chmod 600 munge.key
cat >slurm.conf <<END
ClusterName=private
SlurmctldHost=n0
SlurmUser=root
AuthInfo=socket=$T/own/munge.socket,cred_expire=20
StateSaveLocation=$T/state
SlurmdSpoolDir=$T/own/spool
SlurmctldPidFile=$T/ctld.pid
SlurmdPidFile=$T/own/d.pid
MailProg=/bin/true
ProctrackType=${TRACK:-proctrack/linuxproc}
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
KillWait=2
NodeName=${NODE:-n0} NodeHostname=n0 NodeAddr=10.9.0.1 CPUs=4
${SECOND:+NodeName=n1 CPUs=4}
PartitionName=long Nodes=ALL Default=YES State=UP GraceTime=${GRACE:-0}
PartitionName=debug Nodes=ALL State=UP PriorityTier=2
$MORE_CONF
END
# Slurm's cgroups lie below one of the script's own.
if [ "${TRACK:-}" = proctrack/cgroup ]; then
  group=/sys/fs/cgroup/freezer$(sed -n 's/.*:freezer://p' /proc/self/cgroup)/${T##*/}
  mkdir -p "$group" cgroup/freezer && mount --bind "$group" cgroup/freezer || no_setup "no freezer cgroup"
  printf 'CgroupPlugin=cgroup/v1\nCgroupMountpoint=%s\n' "$T/cgroup" >cgroup.conf
  remove_group() { kill -9 $(find "$group" -name cgroup.procs -exec cat {} +); find "$group" -depth -type d -exec rmdir {} +; }
  at_exit 'umount "$T/cgroup/freezer"; within 10 remove_group'
fi
munge="munged --force --key-file $T/munge.key --socket $T/own/munge.socket --pid-file $T/own/munge.pid --seed-file $T/own/munge.seed --log-file $T/own/munge.log"
$munge || no_setup "munged"
slurmctld -D >ctld.log 2>&1 &
slurmd -D -N ${NODE:-n0} >slurmd.log 2>&1 &
[ -z "$SECOND" ] || unshare --net --uts --mount sh -ec "hostname n1; nsenter --target 1 --net ip link set other netns \$\$
    ip address add 10.9.0.2/24 dev other; ip link set other up; ip link set lo up
    mount --bind own1 own; mount -t tmpfs shm /dev/shm
    $munge; exec slurmd -D -N n1" >n1.log 2>&1 &
idle() { [ "$(sinfo -h -o %t 2>/dev/null | sort -u)" = idle ]; }
within 120 idle || no_setup "Slurm did not start"
state() { scontrol -o show job $1 | grep -o 'JobState=[A-Z_]*' | cut -d= -f2; }
over() { ! [[ $(state $1) =~ PENDING|RUNNING|SIGNALING|COMPLETING|SUSPENDED ]]; }
run="$K run --store $S --agent '--domain rack0 --dir $T/own/disk --socket $T/own/agent.sock --memory 256MiB'"
