# Sourced by the cases that freeze a host. "shell" stands in for ssh, and runs each host's commands in a freezer cgroup (v1) of that host's.
P=${PREFIX:?}; K=$P/bin/kedge; T=$(mktemp -d /var/tmp/case.XXXXXX) && cd "$T" || exit 2
unset KEDGE_STORE KEDGE_SOCKET KEDGE_CONFIG
G=/sys/fs/cgroup/freezer$(sed -n 's/.*:freezer://p' /proc/self/cgroup)/${T##*/}
export G
cleanup() {
  for h in $G/h?; do
    echo FROZEN > $h/freezer.state; sleep 0.1; kill -9 $(cat $h/cgroup.procs); echo THAWED > $h/freezer.state
    for _ in $(seq 30); do rmdir $h && break; sleep 0.1; done
  done 2>/dev/null
  rmdir $G; wait; cd /; rm -rf "$T"
}
trap cleanup EXIT
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
nope() { echo "could not be set up: $*"; exit 2; }
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
# wrote_or_held FILE PID: a thawed rank has made FILE, or the library holds it: it has SIGURG blocked, and has not run for half a second.
wrote_or_held() {
  local before; before=$(grep -e ^SigBlk -e ctxt_switches "/proc/$2/status"); sleep 0.5
  test -e "$1" && return
  [ "$before" = "$(grep -e ^SigBlk -e ctxt_switches "/proc/$2/status")" ] && grep -q '^State:.S' "/proc/$2/status" &&
    ((0x0$(sed -n 's/^SigBlk:\s*//p' <<<"$before") >> 22 & 1))
}
mkdir -p $G/h{1,2,3,4} || nope "no freezer cgroup"
cat > shell <<'M'
here=$(dirname "$0")
export KEDGE_AGENT_DIR="$here/$1" KEDGE_AGENT_SOCKET="$here/$1.sock" KEDGE_AGENT_DOMAIN="rack-$1"
set -o pipefail
# As under sshd, a process on the host passes on the input and its end.
on_host() { setsid --fork --wait bash -c 'echo $$ > "$0/cgroup.procs"; exec sh -c "$1" < <(exec cat)' "$G/$1" "$2" | cat; }
if [ -e "$here/tap" ] && [[ $2 == *" watcher "* ]]; then bash "$here/tap" "$1" | on_host "$@"; else on_host "$@"; fi
M
mkdir job; cd job
run() { timeout -k 10 120 "$K" run --store "$T/store" --hosts h1,h2,h3,h4 --spares 2 --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" "$@"; }
