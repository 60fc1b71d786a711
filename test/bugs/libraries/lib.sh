# Sourced by the scripts of this folder: a fresh directory, a local cluster in it, and the verdicts.
# shellcheck shell=bash
P=${PREFIX:?}
K=$P/bin/kedge
HERE=$(cd "$(dirname "$0")" && pwd)
T=$(mktemp -d "${TMPDIR:-/var/tmp}/case.XXXXXX") && cd "$T" || exit 2
unset KEDGE_STORE KEDGE_SOCKET KEDGE_RUN KEDGE_REPLACE KEDGE_SNAPSHOT
export HERE PATH=$P/bin:$PATH PYTHONPATH=$P/share/kedge/python PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none
export OMPI_MCA_orte_tmpdir_base=$T OMPI_MCA_btl_vader_backing_directory=$T OMPI_MCA_btl=self,vader OMPI_MCA_mpi_yield_when_idle=1
trap '"$K" local down --dir "$T/k" >/dev/null 2>&1; wait; cd /; rm -rf "$T"' EXIT

control() { [ "${CONTROL:-}" = 1 ]; }
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
broken() { echo "NOT SET UP: $*"; exit 2; }
cluster() { "$K" local "$1" --dir "$T/k" "${@:2}" >>"$T/cluster.log" 2>&1 || broken "kedge local $*: $(tail -3 "$T/cluster.log")"; }
on() { timeout -s KILL 90 "$K" local exec --dir "$T/k" -- "$@"; }
ranks() { timeout -k 5 90 mpirun -n "$1" "$K" local exec --dir "$T/k" -- "${@:2}"; }
# build COMPILER SOURCE LIBRARIES...: makes $T/model.
build() { "$1" -O2 -o "$T/model" "$HERE/$2" -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" "${@:3}" || broken "cannot build $2"; }
# await COMMAND...: until it succeeds.
await() {
  local end=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    [ $SECONDS -lt $end ] || broken "waited in vain for: $*"
    sleep 0.1
  done
}
