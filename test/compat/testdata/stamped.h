/* What the programs of histories_test.go share. Each file holds a stamp, "STEP.LAUNCH", that names its checkpoint.
 *
 *   PROGRAM LAUNCH STEPS VICTIM CALL [WORD...]
 *
 * The rank VICTIM is killed at its CALLth change of a file in the working directory, whether it or the library makes that. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <mpi.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { STAMP_BYTES = 64 };

static char **words, here[PATH_MAX];
static int rank, launch, steps;
static atomic_int calls_left;

static bool has(const char *word) {
  for (char **w = words; *w; w++)
    if (!strcmp(*w, word)) return true;
  return false;
}

static void count_call(const char *path) {
  if (!*here || strncmp(path, here, strlen(here)) || --calls_left != 0) return;
  printf("killed at %s\n", path);
  usleep(50000); /* so that the other ranks get as far as they can */
  raise(SIGKILL);
}

/* These take the place of the C library's. */
int renameat(int from_dir, const char *from, int to_dir, const char *to) {
  count_call(to);
  return (int)syscall(SYS_renameat2, from_dir, from, to_dir, to, 0);
}
int rename(const char *from, const char *to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }
int symlink(const char *target, const char *path) { return count_call(path), symlinkat(target, AT_FDCWD, path); }
int unlink(const char *path) { return count_call(path), unlinkat(AT_FDCWD, path, 0); }

#define MUST(condition)                                                             \
  do {                                                                              \
    if (condition) break;                                                           \
    fprintf(stderr, "rank %d, line %d: expected %s\n", rank, __LINE__, #condition); \
    MPI_Abort(MPI_COMM_WORLD, 1);                                                   \
  } while (0)

static void write_stamp(const char *path, const char *stamp) {
  FILE *file = fopen(path, "w");
  count_call(path);
  MUST(file && fputs(stamp, file) >= 0 && fclose(file) == 0);
}

static void report_stamp(const char *path, char stamp[STAMP_BYTES]) {
  FILE *file = fopen(path, "r");
  if (!file || fscanf(file, "%63s", stamp) != 1) strcpy(stamp, "nothing");
  if (file) fclose(file);
  printf("read %s\n", stamp);
}

static void start(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setlinebuf(stdout);
  launch = atoi(argv[1]), steps = atoi(argv[2]), words = argv + 5;
  calls_left = rank == atoi(argv[3]) ? atoi(argv[4]) : 0;
  MUST(getcwd(here, sizeof here));
}
