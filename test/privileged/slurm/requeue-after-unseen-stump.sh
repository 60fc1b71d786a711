#!/bin/bash
# A watched job has no checkpoint yet. Its first node dies, with `kedge run` and the keeper of the start note. The other rank then begins a set, and Slurm requeues the job.
# Wrong: the job stops since nobody saw who wrote that file, or it starts from it.
# Right (watch.md, "Before each launch"): the file is moved aside, and the job finishes by itself. With CONTROL=1 the rank writes nothing.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
cat >model.sh <<'M'
[ "$SLURM_PROCID" = 1 ] || exit 0
if [ "${SLURM_RESTART_COUNT:-0}" != 0 ]; then echo "starts from $KEDGE_RESTORED_STEP"; echo whole >restart.10; exit; fi
trap '' TERM PIPE
touch running
until [ -e dead ]; do sleep 0.05; done
[ -n "$CONTROL" ] || printf wh >restart.10
touch written
M
submit --nodes=2 --wrap "kedge run --watch 'restart.{step}' --start-from none --check 6 -- srun sh model.sh; echo status \$?"
await test -e running
node_off 0; touch dead
await test -e written
scontrol update nodename=n0 state=down reason='Not responding' || no_setup
within 200 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' && job_said '^starts from 0' || wrong "it did not go on from its own start"
control || [ "$(cat kedge-aside-*/restart.10)" = wh ] || wrong "the stump was not kept"
right "the requeued job went on by itself"
