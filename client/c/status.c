/* What a rank can learn without waiting. */
#include "internal.h"

#include <time.h>

const char *kdg_mode_name(enum mode mode) { return mode == COW ? "cow" : mode == DEFERRED ? "deferred" : "copy"; }

/* An agent that froze in the middle of a write leaves the previous answer. */
void kdg_read_status(kedge_t *k) {
  for (int tries = 0; k->status_page && tries < 1000; tries++) {
    uint64_t sequence = k->status_page->sequence;
    struct published now = k->status_page->now;
    atomic_thread_fence(memory_order_acquire);
    if (sequence % 2 || sequence != k->status_page->sequence) continue;
    if (!now.run_number) now.run_number = k->published.run_number;
    /* A restarted agent starts from nothing, but what was saved stays so. */
    if (now.saved_id < k->published.saved_id) now.saved_id = k->published.saved_id, now.saved_step = k->published.saved_step;
    if (now.durable_id < k->published.durable_id) now.durable_id = k->published.durable_id, now.durable_step = k->published.durable_step;
    k->published = now;
    return;
  }
}

/* A rank keeps its own count, since the agent may never hear of the skip. */
void kdg_note_skip(kedge_t *k, const char *why) {
  kdg_read_status(k);
  k->skipped = true;
  k->own_skips++;
  k->skips_at_own = k->published.skips;
  static const char missed[] = "a pin was missed: ";
  const char *prefix = k->pinning && !strstr(why, missed) ? missed : "";
  snprintf(k->skip_reason, sizeof k->skip_reason, "%s%.*s", prefix, (int)(sizeof k->skip_reason - sizeof missed), why);
}

void kdg_note_void(kedge_t *k) {
  const char *why = atomic_exchange(&k->voided, NULL);
  if (why) kdg_note_skip(k, why);
}

int kedge_status(kedge_t *k, kedge_status_t *status) {
  if (status) memset(status, 0, sizeof *status);
  int code = kdg_usable(k);
  if (code) return code;
  if (!status) return kdg_fail(k, KEDGE_EINVAL, "kedge_status needs somewhere to put the status");
  kdg_note_void(k);
  kdg_read_status(k);
  const struct published *p = &k->published;
  status->saved = (kedge_info_t){p->saved_id, p->saved_step};
  status->durable = (kedge_info_t){p->durable_id, p->durable_step};
  status->skips = p->skips > k->own_skips ? p->skips : k->own_skips;
  status->pause_s = (double)k->pause / SECOND;
  status->stall_s = (double)k->stall / SECOND;
  strcpy(status->mode, kdg_mode_name(k->mode));
  strcpy(status->mode_reason, k->mode_reason);
  bool own_is_latest = k->own_skips && p->skips <= k->skips_at_own;
  memcpy(status->skip_reason, own_is_latest ? k->skip_reason : p->skip_reason, sizeof status->skip_reason - 1);
  return KEDGE_OK;
}

int kedge_advise(kedge_t *k, unsigned *advice) {
  if (advice) *advice = 0;
  int code = kdg_usable(k);
  if (code) return code;
  if (!advice) return kdg_fail(k, KEDGE_EINVAL, "kedge_advise needs somewhere to put the advice");
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  /* Until the agent has heard of a call, the time that it gives is that call's own. */
  bool current = !k->posted || k->status_page->heard >= k->posted;
  kdg_read_status(k);
  if (k->published.stop) *advice = KEDGE_CHECKPOINT_NOW | KEDGE_STOP_NOW;
  else if (kdg_rehearsing(k)) *advice = KEDGE_CHECKPOINT_NOW; /* the clock would pick other steps in each run */
  else if (current && k->published.due_ns && k->published.due_ns <= now.tv_sec * SECOND + now.tv_nsec) *advice = KEDGE_CHECKPOINT_NOW;
  return KEDGE_OK;
}
