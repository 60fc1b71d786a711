#!/bin/bash
# A job on nodes with disks is preempted with a GraceTime of 30 s. Its model answers the SIGTERM with a last checkpoint, as many do.
# Wrong: the agents end at the same signal, so that checkpoint fails, and the job goes back to its last regular one.
# Right: the checkpoint of step 1000 is durable. CONTROL=1 has --diskless agents, which outlive the signal.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
cat >model.c <<'C'
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t term;
static void on(int s) { term = s; }

int main(void) {
  long x = 1;
  kedge_t *k;
  signal(SIGTERM, on);
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, -1, NULL)) return puts(kedge_error(k)), 1;
  puts("running"), fflush(stdout);
  while (!term) usleep(50000);
  usleep(200000); /* the rest of its step */
  if (kedge_checkpoint(k, x = 1000, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 20, NULL)) return puts(kedge_error(k)), 1;
  return kedge_close(k);
}
C
build ./model.c job/model
RACK=1 start_slurm 2 30
export SLURM_MPI_TYPE=none
! control || export KEDGE_AGENT_DISKLESS=true
submit --nodes=2 --wrap 'exec kedge run --requeue -- srun ./model'
await job_said '^running'
sbatch -Q --partition=urgent -o /dev/null --nodes=2 --exclusive --wrap 'sleep 200' || no_setup "sbatch"
within 120 job_ended || no_setup "$(show_job)"
show_job
[[ $(steps durable) == *1000 ]] || wrong "the checkpoint of the grace time was not saved; the durable steps are \"$(steps durable)\""
right "step 1000 is durable"
