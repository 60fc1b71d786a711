# Sourced by the cases whose `kedge run` has one agent, on this machine.
P=${PREFIX:?}; K=$P/bin/kedge; HERE=$(cd "$(dirname "$0")" && pwd); T=$(mktemp -d /var/tmp/case.XXXXXX) && cd "$T" || exit 2
export KEDGE_SOCKET=$T/own.sock KEDGE_STORE=$T/store KEDGE_AGENT_DIR=$T/disk; unset KEDGE_CONFIG KEDGE_LOCAL_DIR
trap '{ kill $(jobs -pr); wait; } 2>/dev/null; cd /; rm -rf "$T"' EXIT
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
nope() { echo "could not be set up: $*"; exit 2; }
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
# build SOURCE: the program is ./model
build() { cc -O2 -o model "$HERE/$1" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || nope "cannot build $1"; }
run() { timeout -k 10 200 "$K" run "$@" </dev/null; }
