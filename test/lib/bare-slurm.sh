# A private Slurm controller whose nodes have no daemon, so that it can have thousands. It makes steps, but no task ever starts.
# Needs root, and slurm-wlm munge iproute2 util-linux. SLURM_PREFIX names another install of Slurm.
export SLURM_CONF=$T/slurm.conf
PATH=${SLURM_PREFIX:+$SLURM_PREFIX/bin:$SLURM_PREFIX/sbin:}$PATH

hostname head; ip link set lo up; ip address add 10.9.0.1/32 dev lo
printf '127.0.0.1 localhost\n10.9.0.1 head\n' >"$T/hosts"; mount --bind "$T/hosts" /etc/hosts
head -c 64 /dev/urandom >"$T/munge.key"; chmod 600 "$T/munge.key"
munged --force --key-file "$T/munge.key" --socket "$T/munge.socket" --pid-file "$T/m.pid" --seed-file "$T/m.seed" --log-file "$T/m.log" || no_setup munged
[ -z "${SLURM_PREFIX:-}" ] || echo CgroupPlugin=disabled >"$T/cgroup.conf"

# start_controller NODES:CPUS...: the nodes are nid00001 and so on, in as many sizes as there are arguments.
# It replaces the last controller, whose jobs could never end.
start_controller() {
  local kind nodes first=1
  [ -z "${controller:-}" ] || { kill_tree "$controller"; within 120 test ! -e "/proc/$controller"; } 2>/dev/null
  rm -rf "$T/state" "$T/ctld.pid"; mkdir "$T/state"
  {
    printf '%s\n' ClusterName=big SlurmctldHost=head SlurmUser=root "AuthInfo=socket=$T/munge.socket" "StateSaveLocation=$T/state" \
      "SlurmctldPidFile=$T/ctld.pid" MailProg=/bin/true ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=none \
      SelectType=select/cons_tres SlurmdTimeout=0 MaxTasksPerNode=65000 SchedulerParameters=sched_interval=1,bf_interval=1
    for kind; do
      for ((nodes = ${kind%:*}; nodes; nodes--, first++)); do
        printf 'NodeName=nid%05d NodeAddr=127.0.0.1 Port=%d Sockets=1 CoresPerSocket=%d State=IDLE\n' $first $((20000 + first)) "${kind#*:}"
      done
    done
    echo "PartitionName=all Nodes=ALL Default=YES State=UP"
  } >"$SLURM_CONF"
  slurmctld -D >"$T/ctld.log" 2>&1 &
  controller=$!
  await sinfo
}

# step_ms: how long the controller has spent on making steps.
step_ms() { sdiag | awk '/STEP_CREATE/ { sub(/.*total_time:/, ""); us = $0 } END { print int(us / 1000) }'; }
