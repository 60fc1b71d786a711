/* Asks the leader whether this run is still the current one. The answer is the time of asking, so a late one proves nothing new. */
#include "private.h"

/* It asks again and again, since the agent ignores a rank's question while an earlier one is open. */
bool kdg_await_vouch(kedge_t *k, enum voucher by, int64_t patience) {
  int64_t since = kdg_now(), deadline = kdg_after(patience);
  for (int naps = 0; kdg_vouched(k, by) < since && kdg_now() < deadline && !kdg_is_cut_off(k); naps++, usleep(1000))
    if (naps % 100 == 0) kdg_ask_for_vouch(k);
  return kdg_vouched(k, by) >= since;
}

/* See epochSpan in internal/control/catalog. */
uint64_t kdg_run_epoch(kedge_t *k) { return kdg_read_status(k), k->session->published.run_number / 1000000000; }

uint64_t kdg_store_id(const kedge_t *k) { return k->session->status_page ? k->session->status_page->store : 0; }

uint64_t kdg_newest_saved(const kedge_t *k) { return (uint64_t)k->session->published.saved_id; }
