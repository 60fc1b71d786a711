/* Starts a snapshot without the agent. To wake the agent would hand it the core,
 * if they share one, so the message may be left for the helper to send. */
#include "private.h"

/* Gives the draft the buffer that the agent has offered, if it will do. The notice's descriptors are then no longer the caller's. */
bool kdg_take_ticket(kedge_t *k, struct status_page *page, const struct notice *notice) {
  struct snapshot *draft = &k->copier->draft;
  uint64_t id = page->ticket;
  struct mapping *buffer = k->copier->side < 0 || k->copier->notice.fds[0] >= 0 ? NULL : kdg_mapped(k, id);
  if (!buffer || buffer->bytes < draft->view.table->bytes || !atomic_compare_exchange_strong(&page->ticket, &id, 0)) return false;
  draft->buffer = buffer;
  k->copier->notice = *notice;
  k->copier->notice.message.arg[2] |= TOOK_TICKET;
  return true;
}

void kdg_drop_notice(kedge_t *k) {
  kdg_close(&k->copier->notice.fds[0]);
  kdg_close(&k->copier->notice.fds[1]);
}

/* Returns 0 or an errno. No later message may pass a notice that is still unsent. */
int kdg_send_notice(kedge_t *k) {
  struct notice *n = &k->copier->notice;
  if (n->fds[0] >= 0 && !kdg_send(n->link, &n->message, n->fds, n->fds[1] < 0 ? 1 : 2)) return errno;
  kdg_drop_notice(k);
  return 0;
}
