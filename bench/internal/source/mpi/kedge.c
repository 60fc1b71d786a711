/* Kedge's C interface. BENCH_MODE is deferred, files, or anything else for KEDGE_SNAPSHOT's mode. */
#include <kedge_mpi.h>
#include <limits.h>

#include "bench.h"

static kedge_t *kedge;
static bool deferred, files;
static char names[REGIONS][16];

static void check(int code) { require(code == KEDGE_OK, kedge_error(kedge)); }

MPI_Comm backend_open(void) {
  deferred = !strcmp(setting("MODE"), "deferred");
  files = !strcmp(setting("MODE"), "files");
  check(kedge_open_mpi(&kedge, "bench", MPI_COMM_WORLD));
  return MPI_COMM_WORLD;
}

void backend_protect(void) {
  for (int i = 0; i < REGIONS && !files; i++) {
    snprintf(names[i], sizeof names[i], "region%d", i);
    check(kedge_protect(kedge, names[i], regions[i].ptr, regions[i].bytes));
  }
}

bool backend_restore(void) {
  int code = kedge_restore(kedge, NULL);
  if (code == KEDGE_NONE) return false;
  check(code);
  if (!files) return true;
  char path[PATH_MAX];
  check(kedge_read_path(kedge, "state", path, sizeof path));
  return read_state(path);
}

void backend_checkpoint(int step, bool flush) {
  (void)flush;
  if (files) {
    char path[PATH_MAX];
    check(kedge_write_path(kedge, "state", path, sizeof path));
    require(write_state(path, false), path);
  }
  int code = kedge_checkpoint(kedge, step, deferred ? KEDGE_DEFERRED : 0);
  if (code != KEDGE_SKIPPED) check(code);
}

void backend_before_write(int region) {
  if (deferred && *names[region]) check(kedge_before_write(kedge, names[region]));
}

bool backend_wait(void) {
  int code = kedge_wait(kedge, KEDGE_SAVED, 120, NULL);
  if (code != KEDGE_OK) fprintf(stderr, "%s\n", kedge_error(kedge));
  return code == KEDGE_OK;
}
