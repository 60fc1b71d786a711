/* A program that leaves for a signal makes the same calls as one that has finished. Slurm signals every process of a step,
 * so the first and last ranks put one beside themselves that blocks all signals, and look at it as they close. */
#include "private.h"

#include <sched.h>

/* Slurm signals one process after the other, and a rank may be quicker than that. */
enum { SIGNALLING_MICROSECONDS = 200000, WITNESS_STACK_BYTES = 1 << 16 };

static pid_t witness;

/* This shares the rank's memory, so it keeps clear of what a preloaded library could replace. The witness ends with its input, as the rank does. */
__attribute__((no_sanitize_address, no_sanitize_thread)) static int become_witness(void *input) {
  for (int fd = 0; fd < 2; fd++)
    if (syscall(SYS_dup3, *(int *)input, fd, 0) < 0) return 1;
  if (syscall(SYS_close_range, 2u, ~0u, 0) || syscall(SYS_setpgid, 0, 0) || syscall(SYS_chdir, "/")) return 1;
  return (int)syscall(SYS_execve, "/bin/cat", (const char *[]){"cat", NULL}, (const char *[]){NULL});
}

/* It is no child of the program's, which may wait for all of those. */
static void start_witness(void) {
  static _Alignas(16) char stack[WITNESS_STACK_BYTES];
  int rope[2];
  sigset_t all, own;
  if (pipe2(rope, O_CLOEXEC)) return;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &own);
  witness = clone(become_witness, stack + sizeof stack, CLONE_VM | CLONE_VFORK | CLONE_PARENT | SIGCHLD, rope);
  pthread_sigmask(SIG_SETMASK, &own, NULL);
  close(rope[0]);
}

void kdg_post_witness(const kedge_t *k) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  if (kdg_env("KEDGE_LAUNCH") && kdg_env("SLURM_STEP_ID") && (k->rank == 0 || k->rank == k->size - 1)) pthread_once(&once, start_witness);
}

static uint64_t signal_bit(int number) { return (uint64_t)1 << (number - 1); }

static bool witness_has_signal(void) {
  char path[32], line[256];
  unsigned long long pending = 0;
  snprintf(path, sizeof path, "/proc/%d/status", (int)witness);
  FILE *status = fopen(path, "re");
  while (status && fgets(line, sizeof line, status) && sscanf(line, "ShdPnd: %llx", &pending) != 1) continue;
  if (status) fclose(status);
  return pending & ~(signal_bit(SIGTSTP) | signal_bit(SIGCONT)); /* those of a suspension */
}

bool kdg_step_was_signalled(void) {
  if (witness <= 0) return false;
  if (!witness_has_signal()) usleep(SIGNALLING_MICROSECONDS);
  return witness_has_signal();
}
