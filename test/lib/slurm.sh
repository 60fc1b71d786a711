# A private Slurm, each of whose nodes has its own address, processes and $T/local. Needs root, and slurm-wlm munge iproute2 util-linux.
[[ $wanted == *slurm* ]] || no_setup "name slurm in the script's first line, or it would rename this machine"
export T SLURM_CONF=$T/slurm.conf

# start_slurm NODES [GRACE]: a controller, and the nodes n0, n1 and so on, in racks of $RACK, or of two. MORE_CONF is added to slurm.conf.
# NODE_CPUS and TASK_PLUGIN change the nodes.
start_slurm() {
  local N=$1 i j
  mkdir -p $T/local $T/state
  { echo "127.0.0.1 localhost"; echo "10.9.0.1 head"; for ((i=0;i<N;i++)); do echo "10.9.0.$((i+10)) n$i"; done; } >$T/hosts
  head -c 64 /dev/urandom >$T/munge.key; chmod 600 $T/munge.key
  { for ((i=0;i<N;i+=${RACK:-2})); do j=$((i+${RACK:-2}-1)); echo "SwitchName=r$((i/${RACK:-2})) Nodes=n[$i-$((j<N?j:N-1))]"; done; echo "SwitchName=top Switches=r[0-$(((N-1)/${RACK:-2}))]"; } >$T/topology.conf
  cat >$T/slurm.conf <<E
ClusterName=test
SlurmctldHost=head
SlurmUser=root
SlurmdUser=root
AuthInfo=socket=$T/local/munge.socket,cred_expire=20
StateSaveLocation=$T/state
SlurmctldPidFile=$T/slurmctld.pid
SlurmdSpoolDir=$T/local/spool
SlurmdPidFile=$T/local/slurmd.pid
TmpFS=$T/local
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/${TASK_PLUGIN:-none}
MpiDefault=pmix
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
TopologyPlugin=topology/tree
SchedulerParameters=batch_sched_delay=0,sched_interval=1,bf_interval=1
NodeName=n[0-$((N-1))] CPUs=${NODE_CPUS:-2}
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES State=UP GraceTime=${2:-40}
PartitionName=urgent Nodes=ALL PriorityTier=2 State=UP
${MORE_CONF:-}
E
  cat >$T/munge.sh <<E
a=$T/local/munge
exec munged --force --key-file $T/munge.key --socket \$a.socket --pid-file \$a.pid --seed-file \$a.seed --log-file \$a.log
E
  cat >$T/node.sh <<E
set -eu
name=n\$1
hostname \$name
ip link add eth0 type veth peer name \$name netns 1
nsenter --target 1 --net ip link set \$name master switch up
ip address add 10.9.0.\$((\$1 + 10))/24 dev eth0; ip link set eth0 up; ip link set lo up
mkdir -p $T/disk-\$name; chmod 1777 $T/disk-\$name; mount --bind $T/disk-\$name $T/local
mount -t tmpfs shm /dev/shm; mount -t tmpfs tmp /tmp
exec unshare --pid --fork --kill-child --mount-proc sh -ec "sh $T/munge.sh; slurmd -D -N \$name & wait"
E
  export SLURM_CONF=$T/slurm.conf KEDGE_AGENT_DIR=$T/local/kedge KEDGE_AGENT_SOCKET=$T/local/agent.sock TMPDIR=$T/local
  export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,tcp OMPI_MCA_mpi_yield_when_idle=1 OMP_NUM_THREADS=1
  hostname head; mount --bind $T/hosts /etc/hosts; ip link set lo up
  ip link add switch type bridge; ip address add 10.9.0.1/24 dev switch; ip link set switch up
  chmod 1777 $T/local; sh $T/munge.sh
  slurmctld -D >$T/slurmctld.log 2>&1 &
  for ((i=0;i<N;i++)); do node_on $i; done
  within 120 are_idle "$N" || no_setup "Slurm did not start"
}
are_idle() { [ "$(sinfo -h -p all -o '%D %t' 2>/dev/null)" = "$1 idle" ]; }
# node_on N and node_off N switch a node's power.
node_on() { unshare --net --uts --mount sh $T/node.sh $1 >$T/n$1.log 2>&1 & echo $! >$T/n$1.pid; disown; }
node_off() { ip link set n$1 down; kill -9 $(cat $T/n$1.pid); }

# five_nodes starts Slurm for submit_on_five COMMAND, whose log is job.out, and whose status appears in the file status. The store is $S.
five_nodes() {
  start_slurm 5; new_store
  export KEDGE_AGENT_MEMORY=64MiB SLURM_MPI_TYPE=none
}
submit_on_five() { sbatch --nodes=5 --ntasks-per-node=1 --no-kill --output=job.out --wrap "$1; echo \$? >status" >/dev/null || no_setup "sbatch"; }

# stepper_job enters $T/job, which has ./stepper (programs/slurm-stepper.c) and a new store. The functions below are for its job, $J.
stepper_job() {
  mkdir "$T/job"; cd "$T/job"; build slurm-stepper.c job/stepper
  S=$T/job/checkpoints; new_store
  export KEDGE_STORE=$S KEDGE_AGENT_MEMORY=128MiB
}
submit() { J=$(sbatch --parsable -o job.out --open-mode=append --ntasks-per-node=1 --time=12:00:00 --no-kill --requeue "$@") || no_setup "sbatch"; }
job_said() { grep -qsE "$1" job.out; }
job_state() { squeue -h -t all -j "$J" -o %T; }
job_ended() { case $(job_state) in RUNNING | SIGNALING | COMPLETING | CONFIGURING | "") return 1 ;; esac; }
show_job() { grep -v 'cpu binding' job.out | cut -c1-300; }
