/* One file a rank, written and synced in the store while the job waits. With
 * BENCH_MODE=tmpfs the files go to memory instead: the floor of any file interface. */
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "bench.h"

static const char *dir;
static int rank, slot;
static bool slow_store;

/* Two slots take turns, and the link "newest" names the one that every rank has finished. */
static const char *path_of(const char *name, int number) {
  static char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s.%d", dir, name, number);
  return path;
}

static const char *state_path(void) { return path_of(slot ? "odd" : "even", rank); }

MPI_Comm backend_open(void) {
  dir = setting(strcmp(setting("MODE"), "tmpfs") ? "STORE" : "LOCAL");
  slow_store = number("STORE_RATE") > 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return MPI_COMM_WORLD;
}

void backend_protect(void) {}

bool backend_restore(void) {
  char newest;
  if (readlink(path_of("newest", 0), &newest, 1) != 1) return false;
  slot = newest - '0';
  require(read_state(state_path()), state_path());
  return true;
}

void backend_checkpoint(int step, bool flush) {
  (void)step;
  /* A slow store could never take them all. */
  if (slow_store && !flush) return;
  slot = !slot;
  require(write_state(state_path(), true), state_path());
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) return;
  int fd = open(dir, O_RDONLY);
  require(symlinkat(slot ? "1" : "0", fd, "next") == 0 && renameat(fd, "next", fd, "newest.0") == 0 && fsync(fd) == 0, dir);
  close(fd);
}

void backend_before_write(int region) { (void)region; }
bool backend_wait(void) { return true; }
