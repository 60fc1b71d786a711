/* Asks the leader whether this run is still the current one. The answer is the time of asking, so a late one proves nothing new. */
#include "internal.h"
#include "survey.h"

void kdg_ask_for_vouch(kedge_t *k) {
  kdg_lock(k);
  if (k->side >= 0) kdg_send(k->side, &(struct message){.kind = VOUCH, .arg = {(uint64_t)kdg_now()}}, NULL, 0);
  kdg_unlock(k);
}

void kdg_take_vouch(kedge_t *k, const struct message *m) {
  for (int by = 0; by < VOUCHERS; by++) k->vouched[by] = (int64_t)kdg_max((uint64_t)k->vouched[by], m->arg[by]);
}

/* It asks again and again, since the agent ignores a rank's question while an earlier one is open. */
bool kdg_await_vouch(kedge_t *k, enum voucher by, int64_t patience) {
  int64_t since = kdg_now(), deadline = kdg_after(patience);
  for (int naps = 0; k->vouched[by] < since && kdg_now() < deadline && !kdg_is_cut_off(k); naps++, usleep(1000))
    if (naps % 100 == 0) kdg_ask_for_vouch(k);
  return k->vouched[by] >= since;
}

/* See epochSpan in internal/control/catalog. */
uint64_t kdg_run_epoch(kedge_t *k) { return kdg_read_status(k), k->published.run_number / 1000000000; }

/* Epochs start again in a new store, and go back with a backup. */
int kdg_check_not_outranked(kedge_t *k, const struct berth *b) {
  if (!b->t.outranked || k->vouched[BY_STORE] >= b->t.staged_at || kdg_await_vouch(k, BY_STORE, k->required_timeout)) return KEDGE_OK;
  return kdg_fail(k, KEDGE_ETIMEOUT, "a later allocation may have the output \"%s\", and the store has not shown this one to be current; "
                  "end this one if it has been replaced, or else run it again once the store is back", b->name);
}
