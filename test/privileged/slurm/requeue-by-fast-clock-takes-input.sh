#!/bin/bash
# A watched job with no checkpoint is killed unseen, and is requeued and held. The user brings a starting set, and releases it.
# The controller's clock is ten minutes ahead of the file system's, which a wrapper of squeue plays.
# Wrong: the set seems to be from before the requeue, so it is moved aside as the job's own. The model starts cold, and the job ends with 0.
# Right: the job starts from the set, or is refused. With CONTROL=1 the clocks agree.
# Needs: slurm-wlm munge iproute2 util-linux
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network small-slurm
mkdir bin job
cat >bin/squeue <<END
#!/bin/bash
[[ \$* == *%V* ]] || exec $(command -v squeue) "\$@"
$(command -v squeue) "\$@" | awk '{ for (i = 1; i <= NF; i++) \$i = sprintf("%d", \$i + $(control && echo 0 || echo 600)); print }'
END
chmod +x bin/squeue; cd job
cat >../model.sh <<'M'
[ "${SLURM_RESTART_COUNT:-0}" != 0 ] || { touch ../running; exec sleep infinity; }
echo "starts from $KEDGE_RESTORED_STEP"; echo 20 >restart.20
M
job=$(sbatch --parsable --open-mode=append -o ../said --wrap "PATH=$T/bin:\$PATH $run --watch 'restart.{step}' --start-from none --check 3 -- srun sh ../model.sh
  status=\$?; [ -n \"\$SLURM_RESTART_COUNT\" ] || sleep infinity; echo status \$status") || no_setup "no job"
await test -e ../running
# Stopped first, so that none of them sees another go.
processes=$(for p in /proc/[0-9]*; do [ "$p/exe" -ef "$K" ] && grep -qzx "SLURM_CONF=$SLURM_CONF" "$p/environ" && echo "${p#/proc/}"; done)
kill -STOP $processes; kill -9 $processes
scontrol requeuehold "$job" || no_setup "no requeue"
is_held() { [ "$(state "$job")" = PENDING ]; }
await is_held
# Slurm's times are whole seconds.
held=$EPOCHSECONDS; is_later() { ((EPOCHSECONDS > held + 1)); }
await is_later
echo 10 >restart.10
scontrol release "$job" || no_setup "no release"
within 200 grep -q '^status' ../said || no_setup "$(cat ../said)"
cat ../said
grep -q '^starts from 10' ../said && right "the job starts from the user's set"
grep -q '^status 70' ../said && [ -e restart.10 ] && right "the job is refused, and the set stays"
wrong "the job $(grep '^starts from' ../said), and the set is at $(find . -name restart.10)"
