/* What other threads ask of the helper thread. None of it waits. */
#include "private.h"

#include <sys/timerfd.h>

/* Regions come in bursts, and only the total matters. */
#define PREPARE_DELAY (5 * MILLISECOND)
/* Longer than the rest of any call takes. */
#define RETURN_DELAY (MILLISECOND / 4)

enum { MAX_COLLAPSES = 3 };

static void wake_after(kedge_t *k, long nanoseconds) { timerfd_settime(k->copier->wake, 0, &(struct itimerspec){.it_value = {0, nanoseconds}}, NULL); }

void kdg_wake(kedge_t *k) { wake_after(k, 1); }

/* Lets the application's call return first, since the helper, and the agent that it wakes, may take its core. */
void kdg_wake_soon(kedge_t *k) { wake_after(k, RETURN_DELAY); }

void kdg_resize_region(kedge_t *k, uint64_t from, uint64_t to) { k->copier->region_bytes += kdg_up(to, ALIGN) - kdg_up(from, ALIGN); }

uint64_t kdg_region_bytes(const kedge_t *k) { return k->copier->region_bytes; }

/* Has the buffers of the next snapshot made ready. */
void kdg_expect(kedge_t *k) {
  if (atomic_exchange(&k->copier->prepare_at, kdg_after(PREPARE_DELAY)) == NEVER) kdg_wake(k);
}

void kdg_want_huge_pages(kedge_t *k, struct item *region) {
  struct range blocks = {kdg_up(region->address, BLOCK), kdg_down(region->address + region->bytes, BLOCK)};
  if (!k->huge_pages || blocks.start >= blocks.end || region->collapses == MAX_COLLAPSES) return;
  /* Moving pages is dear, and a plain copy gains little from it. */
  if (k->copier->mode == COPY && k->copier->uffd < 0) return;
  if (write(k->copier->collapse[1], &blocks, sizeof blocks) == sizeof blocks) region->collapses++;
}
