/* Blocks all signals, and has one thread wait for them, as servers and many frameworks do. That thread takes a second over a SIGCONT,
 * and notes any other signal in "signals". */
#define _GNU_SOURCE
#include <kedge.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static sigset_t all;
static _Atomic pid_t waiter;

static void note(const char *name, int number) {
  FILE *notes = fopen(name, "a");
  fprintf(notes, "%d\n", number), fclose(notes);
}

static void *await_signals(void *unused) {
  waiter = gettid();
  for (int number; !sigwait(&all, &number) && number != SIGTERM;)
    if (number == SIGCONT) sleep(1), note("continued", number);
    else note("signals", number);
  exit(1);
  return unused;
}

static void await_waiter(void) {
  for (int call = 0; call != SYS_rt_sigtimedwait; usleep(10000)) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/task/%d/syscall", waiter);
    FILE *in = fopen(path, "r");
    if (in && fscanf(in, "%d", &call) < 1) call = 0;
    if (in) fclose(in);
  }
}

int main(void) {
  kedge_t *k;
  char name[64];
  int step = 0;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, NULL);
  pthread_create(&(pthread_t){0}, NULL, await_signals, NULL);
  await_waiter();
  snprintf(name, sizeof name, "history.%s", getenv("KEDGE_RANK"));
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_protect_output(k, name) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  note("pids", getpid());
  while (access("end", F_OK)) usleep(50000);
  await_waiter();
}
