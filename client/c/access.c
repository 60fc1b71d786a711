/* What every call does before it touches a handle. */
#include "internal.h"

int kdg_usable(kedge_t *k) {
  if (!k) return KEDGE_EINVAL;
  if (k->forked) return kdg_fail(k, KEDGE_EINVAL, "this handle belongs to the parent process; a child must open its own");
  return k->broken;
}

void kdg_lock(kedge_t *k) {
  sigset_t blocked, old;
  kdg_all_signals(&blocked);
  pthread_sigmask(SIG_BLOCK, &blocked, &old);
  k->contended = true;
  pthread_mutex_lock(&k->lock);
  k->contended = false;
  k->signals = old;
}

void kdg_unlock(kedge_t *k) {
  sigset_t old = k->signals;
  pthread_mutex_unlock(&k->lock);
  pthread_sigmask(SIG_SETMASK, &old, NULL);
}
