/* `kedge escort JOB-NAME PROGRAM...` runs before the Go runtime, so the program inherits the task's own signals, limits and descriptors. */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

/* Slurm signals one process after the other, and the program may be quicker than that. */
static const struct timespec signalling = {.tv_nsec = 200000000};

/* Finds a program as Slurm's daemon does, in _build_path. That is also its first argument. */
static char *find(char *name) {
  char *path, *dirs = strdup(getenv("PATH") ? getenv("PATH") : ""), *here = getcwd(NULL, 0);
  struct stat file;
  if (*name == '/') return name;
  if (*name == '.') return here && asprintf(&path, "%s/%s", here, name) > 0 ? path : name;
  for (char *dir = strtok(dirs, ":"); dir; dir = strtok(NULL, ":"))
    if (asprintf(&path, "%s/%s", dir, name) > 0 && !stat(path, &file) && !S_ISDIR(file.st_mode)) return path;
  return name;
}

static _Noreturn void cannot_start(const char *program) {
  int cause = errno;
  fprintf(stderr, "kedge: start %s: %s\n", program, strerror(cause));
  _exit(cause);
}

static _Noreturn void become(char **command) {
  command[0] = find(command[0]);
  execv(command[0], command);
  cannot_start(command[0]);
}

static _Noreturn void end_like(int status) {
  if (WIFSIGNALED(status)) {
    sigset_t own;
    sigemptyset(&own);
    sigaddset(&own, WTERMSIG(status));
    prctl(PR_SET_DUMPABLE, 0); /* its core would replace the program's */
    signal(WTERMSIG(status), SIG_DFL);
    raise(WTERMSIG(status));
    sigprocmask(SIG_UNBLOCK, &own, NULL);
  }
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

/* A program may signal its own group, and a suspension asks nobody to leave. */
static bool is_warning(const siginfo_t *s) { return s->si_code == SI_USER && s->si_pid == getppid() && s->si_signo != SIGTSTP && s->si_signo != SIGCONT; }

/* Returns only if the program has succeeded after a signal from Slurm. */
static void escort(char **command) {
  sigset_t all, own;
  siginfo_t s;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, &own);
  void (*on_child)(int) = signal(SIGCHLD, SIG_DFL);
  pid_t program = fork();
  if (program < 0) cannot_start(command[0]);
  if (!program) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    signal(SIGCHLD, on_child);
    sigprocmask(SIG_SETMASK, &own, NULL);
    become(command);
  }
  int status = W_EXITCODE(1, 0);
  bool warned = false;
  while (!waitpid(program, &status, WNOHANG)) warned |= sigwaitinfo(&all, &s) > 0 && is_warning(&s);
  while (!status && !warned && sigtimedwait(&all, &s, &signalling) > 0) warned = is_warning(&s);
  while (sigtimedwait(&all, &s, &(struct timespec){0}) > 0) warned |= is_warning(&s);
  if (status || !warned) end_like(status);
}

/* glibc gives a constructor the arguments of main. */
__attribute__((constructor)) static void begin(int argc, char **argv) {
  if (argc < 4 || strcmp(argv[1], "escort") != 0) return;
  if (*argv[2]) setenv("SLURM_JOB_NAME", argv[2], 1);
  const char *task = getenv("SLURM_LOCALID");
  if (task && strcmp(task, "0") != 0) become(argv + 3);
  escort(argv + 3);
}
