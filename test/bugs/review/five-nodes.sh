# Sourced by the cases that need a private Slurm of five nodes, each of which has its own $D/local. It runs the script again in namespaces of its own.
# Needs: slurm-wlm munge iproute2 util-linux.
P=${PREFIX:?}; HERE=$(cd "$(dirname "$0")" && pwd)
export PATH=$P/bin:$PATH:/usr/sbin; unset KEDGE_STORE KEDGE_SOCKET KEDGE_CONFIG
if [ $$ != 1 ]; then
  D=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
  trap 'rm -rf "$D"' EXIT
  D=$D timeout -s KILL 280 unshare --net --uts --mount --pid --fork --kill-child --mount-proc bash "$0"; rc=$?
  exit $((rc < 2 ? rc : 2))
fi
. "$HERE/../user/slurm-lib.sh"
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
nope() { echo "could not be set up: $*"; exit 2; }
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
chmod 755 "$D"; cd "$D" || exit 2
start_slurm "$D" 5 || nope "Slurm did not start"
export KEDGE_AGENT_MEMORY=64MiB SLURM_MPI_TYPE=none
# submit COMMAND: the job's log is job.out, and the command's status appears in the file status.
submit() { sbatch --nodes=5 --ntasks-per-node=1 --no-kill --output=job.out --wrap "$1; echo \$? >status" >/dev/null || nope "sbatch"; }
