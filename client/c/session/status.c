/* What a rank can learn without waiting. */
#include "private.h"

#include <poll.h>

/* An agent that froze in the middle of a write leaves the previous answer. */
void kdg_read_status(kedge_t *k) {
  if (k->session->status_page) { /* in this order, so that no skip before a save is missed */
    k->session->saved_seq = kdg_max(k->session->saved_seq, k->session->status_page->saved_seq);
    k->session->skipped_seq = kdg_max(k->session->skipped_seq, k->session->status_page->skipped_seq);
  }
  for (int tries = 0; k->session->status_page && tries < 1000; tries++) {
    uint64_t sequence = k->session->status_page->sequence;
    struct published now = k->session->status_page->now;
    atomic_thread_fence(memory_order_acquire);
    if (sequence % 2 || sequence != k->session->status_page->sequence) continue;
    if (!now.run_number) now.run_number = k->session->published.run_number;
    /* A restarted agent starts from nothing, but what was saved stays so. */
    if (now.saved_id < k->session->published.saved_id) {
      now.saved_id = k->session->published.saved_id, now.saved_step = k->session->published.saved_step;
      if (now.durable_id < k->session->published.durable_id) now.durable_id = k->session->published.durable_id, now.durable_step = k->session->published.durable_step;
    }
    k->session->published = now;
    return;
  }
}

struct status_page *kdg_status_page(const kedge_t *k) { return k->session->status_page; }

/* A rank keeps its own count, since the agent may never hear of the skip. */
static void count_skip(kedge_t *k, const char *why) {
  kdg_read_status(k);
  k->session->own_skips++;
  k->session->skipped_seq = kdg_max(k->session->skipped_seq, k->session->calls);
  k->session->skips_at_own = k->session->published.skips;
  static const char missed[] = "a pin was missed: ";
  const char *prefix = k->session->pinning && !strstr(why, missed) ? missed : "";
  snprintf(k->session->skip_reason, sizeof k->session->skip_reason, "%s%.*s", prefix, (int)(sizeof k->session->skip_reason - sizeof missed), why);
}

void kdg_note_skip(kedge_t *k, const char *why) {
  k->session->skipped = true;
  count_skip(k, why);
}

void kdg_note_void(kedge_t *k) {
  const char *why = kdg_take_void(k);
  if (why) kdg_note_skip(k, why);
}

bool kdg_is_cut_off(const kedge_t *k) { return k->session->link < 0 || poll(&(struct pollfd){k->session->link, POLLRDHUP, 0}, 1, 0) > 0; }

/* The agent has gone, so the latest call counts as skipped unless it is known to be saved. kedge_wait still asks the next agent. */
void kdg_note_loss(kedge_t *k) {
  kdg_note_void(k);
  kdg_read_status(k);
  if (k->session->saved_seq >= k->session->calls || k->session->skipped_seq >= k->session->calls) return;
  count_skip(k, "the agent stopped before the checkpoint was known to be saved; read its log, and restart it");
  k->session->doubted = k->session->calls;
}

/* For a wait that has succeeded. */
void kdg_note_saved(kedge_t *k) {
  k->session->saved_seq = kdg_max(k->session->saved_seq, k->session->calls);
  if (k->session->doubted == k->session->calls) k->session->own_skips--, k->session->doubted = 0;
}

const char *kdg_latest_skip(const kedge_t *k) {
  const struct session *s = k->session;
  return s->own_skips && s->published.skips <= s->skips_at_own ? s->skip_reason : s->published.skip_reason;
}

int kedge_status(kedge_t *k, kedge_status_t *status) {
  if (status) memset(status, 0, sizeof *status);
  int code = kdg_usable(k);
  if (code) return code;
  if (!status) return kdg_fail(k, KEDGE_EINVAL, "kedge_status needs somewhere to put the status");
  if (k->session->asked_after_feint) kdg_end_feint(k); /* the program may be waiting for that call */
  kdg_note_void(k);
  if (kdg_is_cut_off(k)) kdg_note_loss(k);
  kdg_read_status(k);
  const struct published *p = &k->session->published;
  status->saved = (kedge_info_t){p->saved_id, p->saved_step};
  status->durable = (kedge_info_t){p->durable_id, p->durable_step};
  status->skips = p->skips > k->session->own_skips ? p->skips : k->session->own_skips;
  struct figures latest = kdg_figures(k);
  status->pause_s = (double)latest.pause / SECOND;
  status->stall_s = (double)latest.stall / SECOND;
  strcpy(status->mode, latest.mode);
  strcpy(status->mode_reason, latest.reason);
  if (kdg_has_feigned(k)) status->skips = 0, k->session->asked_after_feint = true;
  else memcpy(status->skip_reason, kdg_latest_skip(k), sizeof status->skip_reason - 1);
  return KEDGE_OK;
}
