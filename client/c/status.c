/* What a rank can learn without waiting. */
#include "internal.h"

#include <poll.h>

const char *kdg_mode_name(enum mode mode) { return mode == COW ? "cow" : mode == DEFERRED ? "deferred" : "copy"; }

/* An agent that froze in the middle of a write leaves the previous answer. */
void kdg_read_status(kedge_t *k) {
  if (k->status_page) { /* in this order, so that no skip before a save is missed */
    k->saved_seq = kdg_max(k->saved_seq, k->status_page->saved_seq);
    k->skipped_seq = kdg_max(k->skipped_seq, k->status_page->skipped_seq);
  }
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
static void count_skip(kedge_t *k, const char *why) {
  kdg_read_status(k);
  k->own_skips++;
  k->skipped_seq = kdg_max(k->skipped_seq, k->calls);
  k->skips_at_own = k->published.skips;
  static const char missed[] = "a pin was missed: ";
  const char *prefix = k->pinning && !strstr(why, missed) ? missed : "";
  snprintf(k->skip_reason, sizeof k->skip_reason, "%s%.*s", prefix, (int)(sizeof k->skip_reason - sizeof missed), why);
}

void kdg_note_skip(kedge_t *k, const char *why) {
  k->skipped = true;
  count_skip(k, why);
}

void kdg_note_void(kedge_t *k) {
  const char *why = atomic_exchange(&k->voided, NULL);
  if (why) kdg_note_skip(k, why);
}

bool kdg_is_cut_off(const kedge_t *k) { return k->link < 0 || poll(&(struct pollfd){k->link, POLLRDHUP, 0}, 1, 0) > 0; }

/* The agent has gone, so the latest call counts as skipped unless it is known to be saved. kedge_wait still asks the next agent. */
void kdg_note_loss(kedge_t *k) {
  kdg_note_void(k);
  kdg_read_status(k);
  if (k->saved_seq >= k->calls || k->skipped_seq >= k->calls) return;
  count_skip(k, "the agent stopped before the checkpoint was known to be saved; read its log, and restart it");
  k->doubted = k->calls;
}

/* For a wait that has succeeded. */
void kdg_note_saved(kedge_t *k) {
  k->saved_seq = kdg_max(k->saved_seq, k->calls);
  if (k->doubted == k->calls) k->own_skips--, k->doubted = 0;
}

int kedge_status(kedge_t *k, kedge_status_t *status) {
  if (status) memset(status, 0, sizeof *status);
  int code = kdg_usable(k);
  if (code) return code;
  if (!status) return kdg_fail(k, KEDGE_EINVAL, "kedge_status needs somewhere to put the status");
  kdg_note_void(k);
  if (kdg_is_cut_off(k)) kdg_note_loss(k);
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
