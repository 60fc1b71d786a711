# `run` on the hosts h1 to h4, of which two are spares. Each can be frozen, through its cgroup (v1) $G/HOST. Needs root.
need run
unset KEDGE_SOCKET
G=/sys/fs/cgroup/freezer$(sed -n 's/.*:freezer://p' /proc/self/cgroup)/${T##*/}
export G
run_limit=240 run_flags=(--store "$S" --hosts "h1,h2,h3,h4" --spares 2 --shell "bash $T/shell" --agent "--listen 127.0.0.1:0")

end_hosts() {
  local host
  for host in "$G"/h?; do
    echo FROZEN >"$host/freezer.state"; sleep 0.1; kill -9 $(cat "$host/cgroup.procs"); echo THAWED >"$host/freezer.state"
    within 4 rmdir "$host"
  done
  rmdir "$G"
}
first_at_exit end_hosts
mkdir -p "$G"/h{1,2,3,4} || no_setup "no freezer cgroup"
cp "$PROGRAMS/host-shell" "$T/shell"

# faulty_view: $T/view shows $T/job through programs/faultyfs.c, whose faults are set by files in $T.
faulty_view() {
  build faultyfs.c faultyfs
  mkdir "$T/view"
  (cd "$T" && exec ./faultyfs job view 2>/dev/null) &
  first_at_exit 'rm -f "$T"/{hangs,slow,fails}; umount -l "$T/view"'
  within 120 mountpoint -q "$T/view" || no_setup "no FUSE"
}
