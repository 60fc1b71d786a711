/* Loading this blocks every signal, and has the program leave at the first that a thread of its own gets.
 * A thread of Python's could not leave while a rank is held with the interpreter's lock. */
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static sigset_t all;

static void *leave_at_signal(void *unused) {
  int number;
  if (sigwait(&all, &number)) abort();
  _exit(number);
  return unused;
}

__attribute__((constructor)) static void start(void) {
  pthread_t thread;
  sigfillset(&all);
  if (pthread_sigmask(SIG_BLOCK, &all, NULL) || pthread_create(&thread, NULL, leave_at_signal, NULL)) abort();
}
