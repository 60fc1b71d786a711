/* Writes N small files, each in a directory of its own, and measures a checkpoint call.
 *
 *   many-files-pause N MOST          counts its system calls, up to MOST
 *   many-files-pause N MOST COMMAND  runs COMMAND just before it, and times it against MOST looks at a file */
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char path[4096];

static int is_refused(kedge_t *k, int code, int files) { return files > 4096 && code == KEDGE_EINVAL && strstr(kedge_error(k), "KEDGE_REQUIRED"); }

static kedge_t *write_files(int files) {
  static kedge_t *k;
  char name[64];
  if (!k && (kedge_open(&k, NULL) || kedge_restore(k, NULL) < 0)) exit(2);
  for (int i = 0; i < files; i++) {
    snprintf(name, sizeof name, "level0/box%05d/cells", i);
    FILE *file = kedge_write_path(k, name, path, sizeof path) ? NULL : fopen(path, "w");
    if (!file || fputc(1, file) < 0 || fclose(file)) exit(2);
  }
  return k;
}

static double ms(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

/* A clock that stands still while this thread runs or waits for a core. */
static double asleep_ms(void) {
  double ran, queued;
  FILE *times = fopen("/proc/thread-self/schedstat", "r");
  if (!times || fscanf(times, "%lf %lf", &ran, &queued) != 2) exit(2);
  fclose(times);
  return ms(CLOCK_MONOTONIC) - (ran + queued) / 1e6;
}

static int time_call(int files, int looks, const char *command) {
  kedge_t *k = write_files(files);
  struct stat seen;
  double start = ms(CLOCK_THREAD_CPUTIME_ID);
  for (int i = 0; i < looks; i++)
    if (lstat(path, &seen)) return 2;
  double looking = ms(CLOCK_THREAD_CPUTIME_ID) - start;
  if (system(command)) return 2;
  double asleep = asleep_ms(), busy = ms(CLOCK_THREAD_CPUTIME_ID);
  int code = kedge_checkpoint(k, 1, 0);
  printf("%s %.0f %.0f %.0f\n", code == KEDGE_EINVAL ? "refused" : code == KEDGE_SKIPPED ? "skipped" : "taken", ms(CLOCK_THREAD_CPUTIME_ID) - busy, asleep_ms() - asleep, looking);
  fflush(stdout);
  _exit(code < 0 && !is_refused(k, code, files) ? 2 : 0);
}

/* It stops for its tracer before the call, and after it. */
static int save(int files) {
  kedge_t *k = write_files(files);
  if (ptrace(PTRACE_TRACEME, 0, NULL, NULL)) return 2;
  raise(SIGURG);
  int code = kedge_checkpoint(k, 1, 0);
  raise(SIGURG);
  if (is_refused(k, code, files)) {
    while (!access(path, F_OK)) usleep(10000); /* the agent must free their memory */
    code = kedge_checkpoint(write_files(files), 1, KEDGE_REQUIRED);
  }
  if (code || kedge_wait(k, KEDGE_SAVED, -1, NULL) || kedge_restore(k, NULL)) return puts(kedge_error(k)), 2;
  return kedge_close(k);
}

int main(int argc, char **argv) {
  if (argc == 4) return time_call(atoi(argv[1]), atoi(argv[2]), argv[3]);
  if (argc != 3) return 2;
  int status, stops = 0;
  pid_t rank = fork();
  if (!rank) return save(atoi(argv[1]));
  if (waitpid(rank, &status, 0) != rank || !WIFSTOPPED(status)) return 2;
  /* A system call stops the rank twice. */
  do {
    if (ptrace(PTRACE_SYSCALL, rank, NULL, NULL) || waitpid(rank, &status, 0) != rank || !WIFSTOPPED(status)) return 2;
  } while (WSTOPSIG(status) == SIGTRAP && ++stops < 2 * atoi(argv[2]));
  ptrace(PTRACE_DETACH, rank, NULL, NULL);
  printf("system calls %d\n", stops / 2);
  return waitpid(rank, &status, 0) != rank || status;
}
