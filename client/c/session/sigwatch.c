/* A program that leaves for a signal makes the same calls as one that has finished. Slurm signals every process of a step,
 * so the first and last ranks put one beside themselves that blocks all signals, and look at it as they close. */
#include "private.h"

#include <sched.h>

/* Slurm signals one process after the other, and a rank may be quicker than that. */
enum { SIGNALLING_MICROSECONDS = 200000, SIGWATCH_STACK_BYTES = 1 << 16 };

static pid_t sigwatch;

/* This shares the rank's memory, so it keeps clear of what a preloaded library could replace. The sigwatch ends with its input, as the rank does. */
__attribute__((no_sanitize_address, no_sanitize_thread)) static int become_sigwatch(void *input) {
  for (int fd = 0; fd < 2; fd++)
    if (syscall(SYS_dup3, *(int *)input, fd, 0) < 0) return 1;
  if (syscall(SYS_close_range, 2u, ~0u, 0) || syscall(SYS_setpgid, 0, 0) || syscall(SYS_chdir, "/")) return 1;
  return (int)syscall(SYS_execve, "/bin/cat", (const char *[]){"cat", NULL}, (const char *[]){NULL});
}

/* It is no child of the program's, which may wait for all of those. */
static void start_sigwatch(void) {
  static _Alignas(16) char stack[SIGWATCH_STACK_BYTES];
  int rope[2];
  sigset_t all, own;
  if (pipe2(rope, O_CLOEXEC)) return;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &own);
  sigwatch = clone(become_sigwatch, stack + sizeof stack, CLONE_VM | CLONE_VFORK | CLONE_PARENT | SIGCHLD, rope);
  pthread_sigmask(SIG_SETMASK, &own, NULL);
  close(rope[0]);
}

void kdg_post_sigwatch(const kedge_t *k) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  if (kdg_env("KEDGE_LAUNCH") && kdg_env("SLURM_STEP_ID") && (k->rank == 0 || k->rank == k->size - 1)) pthread_once(&once, start_sigwatch);
}

static uint64_t signal_bit(int number) { return (uint64_t)1 << (number - 1); }

static bool sigwatch_has_signal(void) {
  char path[32], line[256];
  unsigned long long pending = 0;
  snprintf(path, sizeof path, "/proc/%d/status", (int)sigwatch);
  FILE *status = fopen(path, "re");
  while (status && fgets(line, sizeof line, status) && sscanf(line, "ShdPnd: %llx", &pending) != 1) continue;
  if (status) fclose(status);
  return pending & ~(signal_bit(SIGTSTP) | signal_bit(SIGCONT)); /* those of a suspension */
}

bool kdg_step_was_signalled(void) {
  if (sigwatch <= 0) return false;
  if (!sigwatch_has_signal()) usleep(SIGNALLING_MICROSECONDS);
  return sigwatch_has_signal();
}
