/* When to checkpoint and when to stop. Rank 0 decides for all. */
#include "dataset.h"

static struct {
  double calls_between, seconds_between, overhead_percent; /* 0: not set */
  long calls, checkpoints;
  double last_end, total_seconds;
  bool stop;
} advice;

bool advice_open(void) {
  advice = (__typeof__(advice)){.last_end = MPI_Wtime()};
  return settings_number("SCR_CHECKPOINT_INTERVAL", &advice.calls_between) &&
         settings_number("SCR_CHECKPOINT_SECONDS", &advice.seconds_between) &&
         settings_number("SCR_CHECKPOINT_OVERHEAD", &advice.overhead_percent);
}

void advice_note_checkpoint(double seconds) {
  advice.checkpoints++;
  advice.total_seconds += seconds;
  advice.last_end = MPI_Wtime();
}

bool advice_was_stop(void) { return advice.stop; }

static bool due(unsigned from_kedge) {
  if (!advice.calls_between && !advice.seconds_between && !advice.overhead_percent) return from_kedge & KEDGE_CHECKPOINT_NOW;
  double since = MPI_Wtime() - advice.last_end, cost = advice.checkpoints ? advice.total_seconds / advice.checkpoints : 0;
  return (advice.calls_between >= 1 && advice.calls_between < 1e18 && advice.calls % (long)advice.calls_between == 0) ||
         (advice.seconds_between && since >= advice.seconds_between) || 100 * cost < advice.overhead_percent * (since + cost);
}

/* Returns whether a checkpoint is due. */
static bool consult(void) {
  unsigned bits = 0;
  kedge_advise(dropin.kedge, &bits);
  int answer[2] = {due(bits), bits & KEDGE_STOP_NOW};
  MPI_Bcast(answer, 2, MPI_INT, 0, dropin.comm);
  advice.stop |= answer[1];
  return answer[0] || advice.stop;
}

static bool can_answer(int *flag) {
  if (!flag) return dropin_fail("the flag for SCR's answer is NULL");
  *flag = 0;
  return dropin_is_open();
}

int SCR_Need_checkpoint(int *flag) {
  if (!can_answer(flag)) return SCR_FAILURE;
  advice.calls++;
  *flag = consult();
  return SCR_SUCCESS;
}

int SCR_Should_exit(int *flag) {
  if (!can_answer(flag)) return SCR_FAILURE;
  /* A program that asks when to checkpoint hears of a stop there first, so it exits with its work saved. */
  if (advice.calls == 0) consult();
  *flag = advice.stop;
  return SCR_SUCCESS;
}
