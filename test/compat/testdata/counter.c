/* An SCR program whose whole state is its step. It restarts, and takes STEPS checkpoints.
 *
 *   counter STEPS [WORD...]
 *
 *   fixed    every checkpoint has the same paths     shared   all ranks write one file
 *   tree     the routed path is a directory          beside   an unrouted file lies beside it
 *   unasked  it does not restart                     reject   rank 1 rejects the first offer
 *   tear     it dies inside its last checkpoint      quit     it exits without SCR_Finalize
 *   stall    it dies as its last checkpoint's files move to their own paths
 *   direct   it opens fixed paths to restart, with no SCR call
 *   root     only rank 0 routes the shared file, and tells the others its path
 *   output   it ends with output at fixed paths */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <scr.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char **words;
static int rank;
static bool dying;

static bool has(const char *word) {
  for (char **w = words; *w; w++)
    if (!strcmp(*w, word)) return true;
  return false;
}

static void die(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  _exit(0);
}

/* Takes the place of the C library's, so that only rank 0 has moved its file when the job dies. */
int rename(const char *from, const char *to) {
  bool fatal = dying && strstr(from, ".kedge-new");
  int code = fatal && rank != 0 ? 0 : renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (fatal) die();
  return code;
}

static bool move_digit(const char *path, int *step, bool writing) {
  char digit = (char)('0' + *step);
  off_t at = has("shared") ? rank : 0;
  int fd = open(path, writing ? O_WRONLY | O_CREAT : O_RDONLY, 0640);
  bool ok = (writing ? pwrite(fd, &digit, 1, at) : pread(fd, &digit, 1, at)) == 1 && close(fd) == 0 && digit >= '0' && digit <= '9';
  if (ok) *step = digit - '0';
  return ok;
}

static bool move_state(const char *dir, int *step, bool writing) {
  char name[2 * SCR_MAX_FILENAME], path[2 * SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "%s/state%d", dir, has("shared") ? 0 : rank);
  if ((rank == 0 || !has("root")) && SCR_Route_file(name, path) != SCR_SUCCESS) return false;
  if (has("root")) {
    char here[SCR_MAX_FILENAME];
    MPI_Bcast(path, sizeof path, MPI_CHAR, 0, MPI_COMM_WORLD);
    if (!getcwd(here, sizeof here) || strncmp(path, here, strlen(here))) return false; /* as on another node */
  }
  if (has("tree")) mkdir(path, 0700), strcat(path, "/data");
  return move_digit(path, step, writing) && (!has("beside") || move_digit(strcat(path, ".index"), step, writing));
}

static int restart(void) {
  char name[SCR_MAX_FILENAME];
  int found = 0;
  if (has("direct")) return move_state("restart", &found, false) ? found : 0;
  for (int offered, tries = 0, step = 0; !has("unasked") && SCR_Have_restart(&offered, name) == SCR_SUCCESS && offered; tries++) {
    SCR_Start_restart(name);
    bool valid = move_state(has("fixed") ? "restart" : name, &step, false) && !(has("reject") && rank == 1 && tries == 0);
    if (SCR_Complete_restart(valid) == SCR_SUCCESS) return step;
  }
  return 0;
}

static void write_dataset(const char *dir, int step, int flags, bool tear) {
  char name[SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "day%d", step);
  SCR_Start_output(name, flags);
  bool valid = (!tear || rank == 0) && move_state(dir ? dir : name, &step, true);
  if (tear) die();
  if (SCR_Complete_output(valid) != SCR_SUCCESS && rank == 0) printf("%s failed\n", name);
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setlinebuf(stdout);
  umask(022);
  words = argv;
  SCR_Init(); /* many programs overlook its result */
  int step = restart(), low, high;
  MPI_Allreduce(&step, &low, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  MPI_Allreduce(&step, &high, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) printf("%s %d\n", low == high ? "start" : "mixed", low);
  for (int last = step + atoi(argv[1]); step < last;) {
    dying = ++step == last && has("stall");
    write_dataset(has("fixed") ? "restart" : NULL, step, SCR_FLAG_CHECKPOINT, step == last && has("tear"));
  }
  if (has("output")) write_dataset("output", step, SCR_FLAG_OUTPUT, false);
  if (!has("quit")) SCR_Finalize();
  return MPI_Finalize();
}
