/* Starts a snapshot without the agent. To wake the agent would hand it the core,
 * if they share one, so the message may be left for the helper to send. */
#include "internal.h"

/* Gives s the buffer that the agent has offered, if it will do. The table's
 * descriptor and the files' then belong to the notice. */
bool kdg_take_ticket(kedge_t *k, struct snapshot *s, const struct message *begin, int *table_fd) {
  uint64_t id = k->status_page->ticket;
  struct mapping *buffer = k->side < 0 || k->notice.fds[0] >= 0 ? NULL : kdg_mapped(k, id);
  if (!buffer || buffer->bytes < s->view.table->bytes || !atomic_compare_exchange_strong(&k->status_page->ticket, &id, 0)) return false;
  s->buffer = buffer;
  k->posted = k->calls;
  k->notice = (struct notice){*begin, {*table_fd, k->writing.fd}};
  k->notice.message.arg[2] |= TOOK_TICKET;
  *table_fd = k->writing.fd = -1;
  return true;
}

void kdg_drop_notice(kedge_t *k) {
  kdg_close(&k->notice.fds[0]);
  kdg_close(&k->notice.fds[1]);
}

/* Returns 0 or an errno. No later message may pass a notice that is still unsent. */
int kdg_send_notice(kedge_t *k) {
  struct notice *n = &k->notice;
  if (n->fds[0] >= 0 && !kdg_send(k->link, &n->message, n->fds, n->fds[1] < 0 ? 1 : 2)) return errno;
  kdg_drop_notice(k);
  return 0;
}
