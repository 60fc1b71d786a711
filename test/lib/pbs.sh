# A private OpenPBS, from the install in $PBS. Its nodes n0, n1 and so on each have their own address, processes, sshd and $T/local.
# The jobs are those of the user "modeller".
# Needs: root, postgresql openssh-server
export T PATH=/opt/pbs/bin:/opt/pbs/sbin:$PATH

start_pbs() {
  local i dir
  mkdir -p "$T"/{etc,etc-work,local,home/.ssh}
  mount -t overlay -o "lowerdir=/etc,upperdir=$T/etc,workdir=$T/etc-work" etc /etc || no_setup "no private /etc"
  for dir in /opt /run /tmp /var/spool; do mount -t tmpfs none $dir || no_setup "no private $dir"; done
  cp -a "${PBS:?}" /opt/pbs && chmod 755 /opt /var/spool && chmod 4755 /opt/pbs/sbin/pbs_{iff,rcp} || no_setup "no PBS"
  mkdir -m 755 /run/sshd; mkdir -m 1777 /run/postgresql
  hostname head; ip link set lo up; ip link add switch up type bridge; ip address add 10.9.0.1/24 dev switch
  { echo "127.0.0.1 localhost"; echo "10.9.0.1 head"; for ((i = 0; i < $1; i++)); do echo "10.9.0.$((i + 10)) n$i"; done; } >/etc/hosts
  printf '%s\n' PBS_EXEC=/opt/pbs PBS_HOME=/var/spool/pbs PBS_SERVER=head PBS_START_{SERVER,SCHED,COMM}=1 PBS_START_MOM=0 PBS_SCP=/usr/bin/scp >/etc/pbs.conf

  echo "modeller:x:4242:4242::$T/home:/bin/bash" >>/etc/passwd; echo "modeller:NP:1::::::" >>/etc/shadow; echo "modeller:x:4242:" >>/etc/group
  ssh-keygen -q -t ed25519 -N '' -f "$T/host-key"; ssh-keygen -q -t ed25519 -N '' -f "$T/home/.ssh/id_ed25519"
  cp "$T"/home/.ssh/{id_ed25519.pub,authorized_keys}; echo "* $(cat "$T/host-key.pub")" >"$T/home/.ssh/known_hosts"
  : >/etc/profile
  echo "export PATH=$P/bin:/usr/bin:/opt/pbs/bin" >"$T/home/.bash_profile"
  chown -R modeller: "$T/home"

  { /opt/pbs/libexec/pbs_postinstall server "$(qstat --version | cut -d' ' -f3)" /opt/pbs /var/spool/pbs postgres && /opt/pbs/libexec/pbs_init.d start; } >"$T/pbs.log" 2>&1
  within 120 qstat -B >/dev/null 2>&1 || no_setup "PBS does not start: $(cat "$T/pbs.log")"
  printf '%s\n' '$clienthost head' '$usecp *:/ /' "\$tmpdir $T/local" >/var/spool/pbs/mom_priv/config
  cat >"$T/node.sh" <<EOF
set -eu
name=n\$1
hostname \$name
ip link add eth0 type veth peer name \$name netns 1
nsenter --target 1 --net ip link set \$name master switch up
ip address add 10.9.0.\$((\$1 + 10))/24 dev eth0; ip link set eth0 up; ip link set lo up
mkdir -p $T/disk-\$name; chmod 1777 $T/disk-\$name; mount --bind $T/disk-\$name $T/local
[ -e /var/spool/\$name ] || { mkdir /var/spool/\$name; cd /var/spool/pbs; cp -a aux checkpoint mom_* pbs_environment spool undelivered ../\$name; }
mount --bind /var/spool/\$name /var/spool/pbs; mount -t tmpfs shm /dev/shm; mount -t tmpfs tmp /tmp
exec unshare --pid --fork --kill-child --mount-proc bash -c "pbs_mom
  /usr/sbin/sshd -D -e -f /dev/null -h $T/host-key -o 'StrictModes no' -o 'PidFile none' -o 'SetEnv PATH=$P/bin:/usr/bin:/opt/pbs/bin'; exit"
EOF
  for ((i = 0; i < $1; i++)); do node_on $i; qmgr -c "create node n$i resources_available.ncpus=3" || no_setup "no node"; done
  qmgr -c "set server job_history_enable=true, scheduler_iteration=5"
  within 120 are_free "$1" || no_setup "the nodes do not come: $(pbsnodes -a; cat "$T/n0.log")"
}
are_free() { [ "$(pbsnodes -a | grep -c 'state = free')" = "$1" ]; }
# node_on N and node_off N switch a node's power.
node_on() { unshare --net --uts --mount sh "$T/node.sh" "$1" >"$T/n$1.log" 2>&1 & echo $! >"$T/n$1.pid"; disown; }
node_off() { ip link set "n$1" down; kill -9 "$(cat "$T/n$1.pid")"; }
as_modeller() { setpriv --reuid 4242 --regid 4242 --clear-groups env HOME="$T/home" USER=modeller LOGNAME=modeller "$@"; }
