/* `kedge sigwatch JOB-NAME PROGRAM...` runs before the Go runtime, so the program inherits the task's own signals, limits and descriptors. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIGWATCH_STACK_BYTES = 1 << 16, LOOK_SECONDS = 10 };

static pid_t daemon_pid;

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

/* A program may signal its own group, and a suspension asks nobody to leave. SIGTERM also ends each failed launch, and would count against the next. */
static bool is_warning(const siginfo_t *s) {
  return s->si_code == SI_USER && s->si_pid == daemon_pid && s->si_signo != SIGTSTP && s->si_signo != SIGCONT && s->si_signo != SIGTERM;
}

/* The agent counts it, and `kedge run` hears of that. The socket's path may not fit in a sockaddr_un. */
static void signal_agent(void) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  struct ucred agent;
  socklen_t size = sizeof agent;
  int link = socket(AF_UNIX, SOCK_STREAM, 0);
  snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d", open(getenv("KEDGE_SOCKET"), O_PATH));
  if (!connect(link, (struct sockaddr *)&address, sizeof address) && !getsockopt(link, SOL_SOCKET, SO_PEERCRED, &agent, &size) && agent.pid > 0)
    kill(agent.pid, SIGUSR1);
}

/* It ends with the step, or soon after the task. It must not keep the task's streams, or its link to MPI, open. */
static int sigwatch(void *task) {
  sigset_t all;
  siginfo_t s;
  sigfillset(&all);
  for (int fd = 0; fd < FD_SETSIZE; fd++) close(fd);
  for (bool warned = false; !warned;) {
    if (sigtimedwait(&all, &s, &(struct timespec){.tv_sec = LOOK_SECONDS}) > 0) warned = is_warning(&s);
    else if (kill(*(pid_t *)task, 0)) _exit(0);
  }
  signal_agent();
  _exit(0);
}

static int become_sibling(void *task) {
  setpgid(0, 0);
  return sigwatch(task);
}

static int leave_orphan(void *task) {
  if (!fork()) sigwatch(task);
  _exit(0);
}

/* proctrack/cgroup and linuxproc signal the children of Slurm's daemon, and proctrack/pgid the tasks' group. No process
 * may be both: the daemon stops reaping at the last task, and then waits for that group to empty. So there is a sibling
 * in a group of its own, and an orphan in the tasks'. */
static void post_sigwatch(void) {
  static _Alignas(16) char stack[SIGWATCH_STACK_BYTES];
  sigset_t all, own;
  pid_t task = getpid();
  int posted[2];
  if (pipe(posted)) return;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, &own);
  daemon_pid = getppid();
  pid_t parent = clone(leave_orphan, stack + sizeof stack, 0, &task); /* its end sends the program no SIGCHLD */
  if (parent > 0) waitpid(parent, NULL, __WCLONE);
  clone(become_sibling, stack + sizeof stack, CLONE_PARENT | SIGCHLD, &task);
  /* Both close the pipe once they are in place. Otherwise a short task could end with the sibling in its group. */
  close(posted[1]);
  for (char none; posted[1] < FD_SETSIZE && read(posted[0], &none, 1) > 0;) continue;
  close(posted[0]);
  sigprocmask(SIG_SETMASK, &own, NULL);
}

/* glibc gives a constructor the arguments of main. */
__attribute__((constructor)) static void begin(int argc, char **argv) {
  if (argc < 4 || strcmp(argv[1], "sigwatch") != 0) return;
  if (*argv[2]) setenv("SLURM_JOB_NAME", argv[2], 1);
  const char *task = getenv("SLURM_LOCALID");
  if (task && !strcmp(task, "0") && getenv("KEDGE_SOCKET")) post_sigwatch();
  argv[3] = find(argv[3]);
  execv(argv[3], argv + 3);
  int cause = errno;
  fprintf(stderr, "kedge: start %s: %s\n", argv[3], strerror(cause));
  _exit(cause);
}
