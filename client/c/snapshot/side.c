/* The helper thread's own channel to the agent. */
#include "private.h"

void kdg_attach_side(kedge_t *k, int fd) {
  kdg_lock(k);
  k->copier->side = fd;
  kdg_unlock(k);
}

bool kdg_has_side(const kedge_t *k) { return k->copier->side >= 0; }

void kdg_detach_side(kedge_t *k) {
  kdg_lock(k);
  kdg_orphan(k);
  kdg_drop_notice(k);
  kdg_close(&k->copier->side);
  kdg_unmap_all(k); /* the next agent's buffer IDs mean other buffers */
  kdg_unlock(k);
  kdg_wake(k);
}

void kdg_ask_for_vouch(kedge_t *k) {
  kdg_lock(k);
  if (k->copier->side >= 0) kdg_send(k->copier->side, &(struct message){.kind = VOUCH, .arg = {(uint64_t)kdg_now()}}, NULL, 0);
  kdg_unlock(k);
}

void kdg_take_vouch(kedge_t *k, const struct message *m) {
  for (int by = 0; by < VOUCHERS; by++) k->copier->vouched[by] = (int64_t)kdg_max((uint64_t)k->copier->vouched[by], m->arg[by]);
}

int64_t kdg_vouched(const kedge_t *k, enum voucher by) { return k->copier->vouched[by]; }
