#!/bin/bash
# The site cancels preempted jobs (PreemptMode=CANCEL), with a grace time of 10 s and the default KillWait. A job with `--requeue` and `--diskless` agents runs in one rack, so its checkpoints are saved by their drain.
# It is preempted, and takes its first checkpoint, whose drain takes longer than Slurm allows.
# Wrong: `kedge run` waits for that drain until Slurm kills it, so the job is not requeued and leaves the queue.
# Right (run.md: `--requeue` requeues "unless the allocation saved nothing and was not preempted"): the job is requeued. CONTROL=1 has a store that is fast enough. With FORM=later the job has saved before.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
cat >model.c <<'C'
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 19];
static volatile sig_atomic_t term;
static void on(int s) { term = s; }

int main(void) {
  kedge_t *k;
  signal(SIGTERM, on);
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  if (getenv("FORM") && *getenv("FORM") && (kedge_checkpoint(k, 0, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 25, NULL))) return puts(kedge_error(k)), 1;
  for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
  puts("running"), fflush(stdout);
  for (unsigned advice = 0; !term && !(advice & KEDGE_STOP_NOW); usleep(50000)) kedge_advise(k, &advice);
  if (kedge_checkpoint(k, 1000, KEDGE_REQUIRED) || kedge_close(k)) return puts(kedge_error(k)), 1;
  return puts("took step 1000"), 0;
}
C
build ./model.c job/model
eval "$(declare -f start_slurm | sed 's/PreemptMode=REQUEUE/PreemptMode=CANCEL/')"
start_slurm 2 10
[ -n "$CONTROL" ] || export KEDGE_AGENT_DRAIN_RATE=40KB/s
submit --nodes=2 --wrap "exec kedge run --agent='${AGENT---diskless}' --requeue -- srun ./model"
within 120 job_said '^running' || no_setup "$(show_job)"
sbatch -Q --partition=urgent -o /dev/null --nodes=2 --exclusive --wrap 'sleep 200' || no_setup
within 120 job_ended || no_setup "$(show_job)"
show_job
job_said 'took step 1000' && job_said 'kedge run: .*(stopping|drained|requeueing)' || no_setup
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ] || wrong "the job is $(job_state), and was not requeued"
echo "right: the job was requeued"
