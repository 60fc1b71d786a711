/* The life of the snapshots' state, and what it tells of the latest one. */
#include "private.h"
#include "../history.h"

struct copier *kdg_new_copier(void) {
  struct copier *c = calloc(1, sizeof *c);
  if (!c) return NULL;
  c->uffd = c->side = c->wake = c->collapse[0] = c->collapse[1] = c->notice.fds[0] = c->notice.fds[1] = -1;
  c->prepare_at = NEVER;
  pthread_mutex_init(&c->lock, NULL);
  return c;
}

int kdg_start_copier(kedge_t *k) {
  if (k->wanted == COPY) strcpy(k->copier->no_cow, "KEDGE_SNAPSHOT is copy");
  else kdg_open_guard(k);
  if (k->wanted == COW && k->copier->uffd < 0) return kdg_fail(k, KEDGE_EUNSAFE, "KEDGE_SNAPSHOT is cow, but %s; use auto or copy", k->copier->no_cow);
  k->copier->mode = k->copier->uffd < 0 ? COPY : COW;
  strcpy(k->copier->mode_reason, k->copier->uffd < 0 ? k->copier->no_cow : "no checkpoint has been taken yet");
  return kdg_start_helper(k);
}

void kedge_prefer_copy(kedge_t *k, const char *reason) {
  if (k->wanted != AUTO) return;
  kdg_lock(k);
  kdg_drop_guard(k, reason);
  k->copier->mode = COPY;
  strcpy(k->copier->mode_reason, k->copier->no_cow);
  kdg_unlock(k);
}

void kdg_close_copier(kedge_t *k) {
  struct copier *c = k->copier;
  int *fds[] = {&c->side, &c->wake, &c->collapse[0], &c->collapse[1]};
  kdg_drop_notice(k);
  for (size_t i = 0; i < sizeof fds / sizeof *fds; i++) kdg_close(fds[i]);
  kdg_close(&(int){atomic_exchange(&c->uffd, -1)});
}

const char *kdg_take_void(kedge_t *k) { return atomic_exchange(&k->copier->voided, NULL); }

void kdg_report_void(kedge_t *k, const char *why) { k->copier->voided = why; }

struct figures kdg_figures(const kedge_t *k) {
  const struct copier *c = k->copier;
  return (struct figures){c->mode == COW ? "cow" : c->mode == DEFERRED ? "deferred" : "copy", c->mode_reason, c->pause, c->stall};
}
