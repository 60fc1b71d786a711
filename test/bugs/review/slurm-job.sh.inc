# Sourced by a script that needs a private Slurm and slurm-stepper. It runs the script again in namespaces of its own.
: "${PREFIX:?}"
export PATH=$PREFIX/bin:$PATH:/usr/sbin
HERE=$(cd "$(dirname "$0")" && pwd)
if [ $$ != 1 ]; then
  for c in slurmctld munged ip unshare pgrep cc kedge; do command -v $c >/dev/null || { echo "needs $c"; exit 2; }; done
  D=$(mktemp -d /var/tmp/slurm-job.XXXXXX) || exit 2
  trap 'rm -rf "$D"' EXIT
  chmod 755 "$D"; mkdir "$D/job"
  cc -O1 -o "$D/job/stepper" "$HERE/slurm-stepper.c" -I"$PREFIX/include" -L"$PREFIX/lib" -lkedge -Wl,-rpath,"$PREFIX/lib" || exit 2
  D=$D unshare --net --uts --mount --pid --fork --kill-child --mount-proc bash "$0"
  exit
fi
. "$HERE/../user/slurm-lib.sh"
cd "$D/job" || exit 2
export KEDGE_STORE=$D/job/checkpoints KEDGE_AGENT_MEMORY=128MiB
# within SECONDS COMMAND...
within() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done; }
said() { grep -qsE "$1" job.out; }
submit() { J=$(sbatch --parsable -o job.out --open-mode=append --ntasks-per-node=1 --time=12:00:00 --no-kill --requeue "$@") || exit 2; }
state() { squeue -h -t all -j "$J" -o %T; }
ended() { case $(state) in RUNNING | SIGNALING | COMPLETING | CONFIGURING | "") return 1 ;; esac; }
show() { grep -v 'cpu binding' job.out | cut -c1-300; }
