/* After its copy, a rank may lend its core to the agent, which is compressing the node's snapshots there. If the two took turns
 * instead, each step would wait for whichever rank had lost its core, and the job would lose twice the time of that work.
 * The snapshot is whole by then, so nothing but time depends on this wait. */
#include "private.h"

#include <linux/futex.h>
#include <sys/syscall.h>

/* This keeps a pause under a second, whatever max_stall is. */
#define LONGEST_LOAN (SECOND / 2)

void kdg_lend_core(kedge_t *k, const struct attempt *a, struct status_page *page) {
  struct copier *c = k->copier;
  if (!page || c->mode != COPY) return;
  int64_t patience = c->patience_left < k->max_stall ? c->patience_left : k->max_stall;
  if (patience > LONGEST_LOAN) patience = LONGEST_LOAN;
  int64_t end = kdg_now() + patience - patience / 10; /* the rest is for getting the core back */
  uint32_t call = (uint32_t)a->seq;
  for (int64_t left; call && page->borrowing == call && (left = end - kdg_now()) > 0;) {
    struct timespec wait = {(time_t)(left / SECOND), (long)(left % SECOND)};
    bool forbidden = syscall(SYS_futex, &page->borrowing, FUTEX_WAIT, call, &wait, NULL, 0) && errno != EINTR && errno != EAGAIN;
    if (forbidden) break; /* or timed out */
  }
  c->pause = kdg_now() - a->started;
}
