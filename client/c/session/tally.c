/* Counts the checkpoint calls, tells the agent of each, and learns what became of it. */
#include "private.h"

#include "../history.h"

void kdg_count_call(kedge_t *k, const struct attempt *a) {
  kdg_read_status(k);
  k->session->calls++, k->session->restores = 0;
  k->session->skipped = k->session->unsafe = k->session->probed = false;
  k->session->pinning = a->flags & KEDGE_PIN;
}

void kdg_count_restore(kedge_t *k) { k->session->restores++; }

struct tally kdg_tally(const kedge_t *k) {
  const struct session *s = k->session;
  return (struct tally){s->calls, s->saved_seq, s->skipped_seq, s->unsafe};
}

const char *kdg_skip_of_call(const kedge_t *k) { return k->session->skipped ? k->session->skip_reason : NULL; }

bool kdg_has_untold_skip(const kedge_t *k) {
  const struct session *s = k->session;
  return s->told < s->calls && s->saved_seq < s->calls && s->skipped_seq >= s->calls;
}

/* Whether a call can do without this rank's snapshot. A later skip does not show that, since an earlier call may yet be saved. */
bool kdg_is_moot(kedge_t *k, uint64_t seq) {
  kdg_read_status(k);
  return k->session->saved_seq > seq || k->session->skipped_seq == seq || (k->session->status_page && k->session->status_page->settled_seq >= seq);
}

struct message kdg_begin_message(const kedge_t *k, const struct attempt *a, uint64_t replaces) {
  struct figures planned = kdg_figures(k);
  struct message m = {.kind = BEGIN, .arg = {k->session->calls, (uint64_t)a->step, a->flags | k->session->hold_seq << HOLD_SHIFT, replaces}};
  snprintf(m.text, sizeof m.text, "%s%c%s%c%s", planned.mode, 0, planned.reason, 0, k->session->hold);
  return m;
}

/* Begins the call without waiting, if the agent has offered a buffer. That takes the descriptors of the table and the files. */
bool kdg_post_call(kedge_t *k, struct attempt *a, const struct message *begin, int files) {
  if (!kdg_take_ticket(k, k->session->status_page, &(struct notice){k->session->link, *begin, {a->table_fd, files}})) return false;
  k->session->posted = k->session->calls;
  a->table_fd = -1;
  return true;
}

uint64_t kedge_room_beat(const kedge_t *k) { return k->session->status_page ? k->session->status_page->room_beat : 0; }

/* A required call's time starts again for as long as a drain is making room for it. */
static int await_buffer(kedge_t *k, struct attempt *a, struct message *m) {
  for (const uint64_t id = m->id;; m->id = id) {
    uint64_t beat = kedge_room_beat(k);
    int code = kdg_await(k, m, &a->buffer_fd, a->deadline);
    if (!(a->flags & KEDGE_REQUIRED) || kedge_room_beat(k) == beat) return code;
    a->deadline = kdg_after(k->required_timeout);
    if (code != KEDGE_ETIMEOUT) return code;
    k->error[0] = 0;
  }
}

/* Replaces the request in m with the reply that names the buffer. */
int kdg_ask_for_buffer(kedge_t *k, struct attempt *a, struct message *m, int files) {
  int code = kdg_tell(k, m, (int[]){a->table_fd, files}, files < 0 ? 1 : 2);
  kdg_close(&a->table_fd);
  a->announced = !code;
  if (!code) code = await_buffer(k, a, m);
  k->session->unsafe = code == KEDGE_SKIPPED && m->arg[0];
  a->unrecorded = !code && m->arg[2] && !kdg_rehearsing(k); /* a rehearsal waits for its own pins */
  if (code == KEDGE_ETIMEOUT && a->announced && a->flags & KEDGE_REQUIRED)
    return kdg_fail(k, code, "the agent found no room%s within KEDGE_REQUIRED_TIMEOUT; see `kedge status`", k->session->pinning ? ", or no leader to record the pin," : "");
  return code;
}

/* Tells the agent, if it listens, that this call gave up for the reason in k->error. */
void kdg_give_up(kedge_t *k, const struct attempt *a, const char *cause) {
  struct message m = {.kind = a->announced ? CANCEL : SKIP, .arg = {k->session->calls, (uint64_t)a->step, a->flags}};
  kdg_pair(m.text, sizeof m.text, cause, k->error);
  kdg_void_draft(k, cause, k->error);
  kdg_lock(k);
  if (!kdg_send_notice(k)) kdg_send(k->session->link, &m, NULL, 0);
  kdg_unlock(k);
  if (k->session->doubted == k->session->calls) k->session->own_skips--, k->session->doubted = 0; /* it is counted anew, with its reason */
  kdg_note_skip(k, k->error);
  k->session->told = k->session->calls;
  if (k->session->pinning) kdg_fail(k, KEDGE_SKIPPED, "%s", k->session->skip_reason);
}

int kdg_wait_for_call(kedge_t *k, int level, double timeout_s, kedge_info_t *info) {
  int code = KEDGE_OK;
  int64_t timeout = kdg_nanoseconds(timeout_s);
  if (timeout >= SECOND) kdg_finish_patiently(k); /* not a poll, so the rank has nothing better to do */
  int64_t deadline = timeout == NEVER ? NEVER : kdg_after(timeout + k->max_stall);
  kdg_note_void(k);
  if (!k->session->skipped) code = kdg_connect(k, (int64_t)kdg_min((uint64_t)timeout, SOCKET_PATIENCE), deadline);
  kdg_note_void(k);
  if (k->session->skipped) return k->session->told = k->session->calls, kdg_fail(k, k->session->unsafe ? KEDGE_EUNSAFE : KEDGE_SKIPPED, "%s", k->session->skip_reason);
  struct message m = {.kind = WAIT, .arg = {k->session->calls, level == KEDGE_DURABLE, timeout == NEVER ? UINT64_MAX : (uint64_t)timeout}};
  if (!code) code = kdg_ask(k, &m, NULL, deadline);
  if (!code) kdg_note_saved(k);
  else if (code != KEDGE_ETIMEOUT) k->session->told = k->session->calls;
  if (!code && info) *info = (kedge_info_t){(int64_t)m.arg[0], (int64_t)m.arg[1]};
  return code;
}
