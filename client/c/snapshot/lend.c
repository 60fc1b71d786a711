/* A rank may lend its core to the agent, which is compressing the node's snapshots there. If the two took turns
 * instead, each step would wait for whichever rank had lost its core, and the job would lose twice the time of that work.
 * The rank copies whatever the agent has not read by the end, so nothing but time depends on these waits. */
#include "private.h"

#include <linux/futex.h>
#include <sys/syscall.h>

/* This keeps a pause under a second, whatever max_stall is. */
#define LONGEST_LOAN (SECOND / 2)

/* Sleeps while the word names the call, and returns for how long. */
static int64_t lend(kedge_t *k, _Atomic(uint32_t) *word, uint32_t call) {
  int64_t start = kdg_now(), end = start + k->copier->loan_left;
  for (int64_t left; call && *word == call && (left = end - kdg_now()) > 0;) {
    struct timespec wait = {(time_t)(left / SECOND), (long)(left % SECOND)};
    bool over = syscall(SYS_futex, word, FUTEX_WAIT, call, &wait, NULL, 0) && errno != EINTR && errno != EAGAIN;
    if (over) break;
  }
  int64_t took = kdg_now() - start;
  k->copier->loan_left -= took;
  return took;
}

/* Copies chunks from the first on, until the agent offers to read the rest. Some may be left. It returns how long it waited. */
int64_t kdg_copy_until_pulled(kedge_t *k, struct status_page *page) {
  struct snapshot *s = &k->copier->snapshot;
  int64_t patience = s->patience < k->max_stall ? s->patience : k->max_stall;
  if (patience > LONGEST_LOAN) patience = LONGEST_LOAN;
  k->copier->loan_left = patience - patience / 10; /* the rest is for getting the core back */
  uint32_t call = (uint32_t)s->seq;
  for (uint32_t c = 0; page && kdg_is_open(k) && c < s->view.table->chunks; c++) {
    if (page->pulling == call) return lend(k, &page->pulling, call);
    kdg_copy_if_free(k, c, (struct range){0, UINT64_MAX});
  }
  return 0;
}

void kdg_lend_core(kedge_t *k, const struct attempt *a, struct status_page *page) {
  if (!page || k->copier->mode != COPY) return;
  lend(k, &page->borrowing, (uint32_t)a->seq);
  k->copier->pause = kdg_now() - a->started;
}
