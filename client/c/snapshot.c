/* The end of a snapshot, whole or void. */
#include "internal.h"

void kdg_drop_guard(kedge_t *k, const char *why) {
  kdg_close(&(int){atomic_exchange(&k->uffd, -1)});
  snprintf(k->no_cow, sizeof k->no_cow, "%s", why);
  kdg_wake(k); /* the helper's poll keeps the descriptor alive */
}

void kdg_end_snapshot(kedge_t *k, enum phase phase) {
  struct snapshot *s = &k->snapshot;
  s->view.table->stall_ns = k->stall;
  s->view.table->phase = phase;
  kdg_send_notice(k);
  kdg_free_table(&s->view);
  *s = (struct snapshot){0};
  k->ended = true;
  k->prepare_at = kdg_now();
  kdg_wake_soon(k);
}

void kdg_void(kedge_t *k, const char *why) {
  struct snapshot *s = &k->snapshot;
  if (!kdg_is_open(k)) return;
  /* Closing is the one way to lift the protection from pages that have moved. */
  if (s->mode == COW) kdg_drop_guard(k, why);
  kdg_pair(s->view.table->why, sizeof s->view.table->why, "void", why);
  k->voided = why;
  kdg_end_snapshot(k, VOID);
}
