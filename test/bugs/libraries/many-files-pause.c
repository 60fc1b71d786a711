/* Writes N small files, each in a directory of its own, and counts the system calls of the checkpoint call, up to MOST.
 *
 *   many-files-pause N MOST */
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

/* It stops for its tracer before the call, and after it. */
static int save(int files) {
  kedge_t *k;
  char name[64], path[4096];
  if (kedge_open(&k, NULL) || kedge_restore(k, NULL) < 0) return 2;
  for (int i = 0; i < files; i++) {
    snprintf(name, sizeof name, "level0/box%05d/cells", i);
    FILE *file = kedge_write_path(k, name, path, sizeof path) ? NULL : fopen(path, "w");
    if (!file || fputc(1, file) < 0 || fclose(file)) return 2;
  }
  if (ptrace(PTRACE_TRACEME, 0, NULL, NULL)) return 2;
  raise(SIGURG);
  int code = kedge_checkpoint(k, 1, 0);
  raise(SIGURG);
  if (code || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return puts(kedge_error(k)), 2;
  return kedge_close(k);
}

int main(int argc, char **argv) {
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
