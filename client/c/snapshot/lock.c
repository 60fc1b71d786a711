/* The lock that the program's calls share with the helper thread. */
#include "private.h"

void kdg_lock(kedge_t *k) {
  sigset_t blocked, old;
  kdg_all_signals(&blocked);
  pthread_sigmask(SIG_BLOCK, &blocked, &old);
  k->copier->contended = true;
  pthread_mutex_lock(&k->copier->lock);
  k->copier->contended = false;
  k->copier->signals = old;
}

void kdg_unlock(kedge_t *k) {
  sigset_t old = k->copier->signals;
  kdg_bar_buffers(k);
  pthread_mutex_unlock(&k->copier->lock);
  pthread_sigmask(SIG_SETMASK, &old, NULL);
}
