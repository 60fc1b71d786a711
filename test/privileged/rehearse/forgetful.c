/* forgetful pid|mutex|plain: forgets to protect a counter. With pid, it keeps a helper's ID in a static variable, and says so if that
 * is another process's. With mutex, it holds a static lock during its checkpoints. */
#include <kedge.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

static volatile long counter;
static volatile pid_t helper;
static struct {
  pthread_mutex_t locks[2];
  long spare;
} shared;

int main(int argc, char **argv) {
  int signals = argc > 1 && !strcmp(argv[1], "pid"), locks = argc > 1 && !strcmp(argv[1], "mutex");
  pid_t own = signals ? fork() : -1;
  if (!own) return prctl(PR_SET_PDEATHSIG, SIGKILL), pause();
  helper = own;
  long x = 1;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return 1;
  for (long step = from.step + 1; step <= 6; step++) {
    x = x * 31 + ++counter;
    if (helper != own) fprintf(stderr, "would signal a stranger, process %d\n", (int)helper);
    if (locks) pthread_mutex_lock(&shared.locks[1]);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return 1;
    if (locks) pthread_mutex_unlock(&shared.locks[1]);
  }
  return kedge_close(k) < 0;
}
