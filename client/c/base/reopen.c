/* A run's calls are counted from its start, so a process that opens Kedge again needs another run's ID.
 * It adds a count to the ID, and all ranks come to the same one, since they make the same calls. */
#include "base.h"

/* The runs that this process has made checkpoint calls in, and closed. The list only grows, so it needs no lock. */
static struct ended {
  uint64_t run, seat;
  struct ended *next;
} *_Atomic ended;

/* A process may have handles for several jobs or ranks. */
static uint64_t seat_of(const kedge_t *k) { return kdg_hash((uint64_t)k->rank << 32, k->job); }

void kdg_end_run(const kedge_t *k) {
  struct ended *e = malloc(sizeof *e);
  if (!e) return;
  *e = (struct ended){kdg_hash(0, k->run), seat_of(k), ended};
  while (!atomic_compare_exchange_weak(&ended, &e->next, e)) continue;
}

void kdg_renew_run(char run[KEDGE_RUN_BYTES], const kedge_t *k) {
  size_t length = strlen(run);
  for (unsigned count = 1; length + sizeof "+4294967295" <= KEDGE_RUN_BYTES; count++) {
    uint64_t hash = kdg_hash(0, run);
    const struct ended *e = ended;
    while (e && (e->run != hash || (k && e->seat != seat_of(k)))) e = e->next;
    if (!e) return;
    sprintf(run + length, "+%u", count);
  }
}
