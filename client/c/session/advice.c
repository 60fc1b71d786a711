/* When to checkpoint, and when to stop. */
#include "private.h"

#include <time.h>

/* A program that only checkpoints when it is told to would otherwise never meet its agent's successor. */
static void reconnect(kedge_t *k) {
  char error[sizeof k->error];
  if (!k->session->hello_id && !kdg_is_cut_off(k)) return;
  if (k->session->link < 0 && kdg_now() < k->session->reconnect_at) return;
  k->session->reconnect_at = kdg_after(SECOND);
  strcpy(error, k->error);
  kdg_connect(k, 0, 0);
  strcpy(k->error, error);
}

int kedge_advise(kedge_t *k, unsigned *advice) {
  if (advice) *advice = 0;
  int code = kdg_usable(k);
  if (code) return code;
  if (!advice) return kdg_fail(k, KEDGE_EINVAL, "kedge_advise needs somewhere to put the advice");
  reconnect(k);
  if (k->session->status_page) k->session->status_page->advised = 1;
  for (bool waits = kdg_must_await_stop(k); waits && !k->session->published.stop; kdg_read_status(k)) usleep(20000), reconnect(k);
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  /* Until the agent has heard of a call, the time that it gives is that call's own. */
  bool current = !k->session->posted || k->session->status_page->heard >= k->session->posted;
  kdg_read_status(k);
  if (k->session->published.stop) *advice = KEDGE_CHECKPOINT_NOW | KEDGE_STOP_NOW;
  else if (kdg_rehearsing(k) || kdg_has_feigned(k)) *advice = kdg_rehearsal_advises(k) ? KEDGE_CHECKPOINT_NOW : 0;
  else if (current && k->session->published.due_ns && k->session->published.due_ns <= now.tv_sec * SECOND + now.tv_nsec) *advice = KEDGE_CHECKPOINT_NOW;
  return KEDGE_OK;
}
