/* Kedge's C interface, as far as every build has it. */
#include <kedge.h>
#include <stdio.h>

#include "job.h"

static kedge_t *kedge;
static char names[REGIONS][16];
static bool deferred, unwritten[REGIONS];

static int check(int code) {
  require(code == KEDGE_OK || code == KEDGE_NONE, kedge_error(kedge));
  return code;
}

#ifdef BY_VALUE
/* These are the calls that the Fortran and Python bindings make. */
static void name_fields(void) {
  for (int i = 0; i < REGIONS; i++) {
    int64_t bytes = (int64_t)regions[i].bytes;
    kedge_fields(kedge, &(kedge_field_t){.name = names[i], .ptr = regions[i].ptr, .dimensions = 1, .shape = &bytes}, 1);
  }
}

static void protect(int region) { (void)region; }

bool backend_restore(void) {
  int code;
  while (kedge_loading(kedge, NULL, &code)) name_fields();
  return check(code) == KEDGE_OK;
}

void backend_checkpoint(void) {
  int code;
  while (kedge_saving(kedge, progress.checkpoints, 0, &code)) name_fields();
  check(code);
}
#else
static void protect(int region) { check(kedge_protect(kedge, names[region], regions[region].ptr, regions[region].bytes)); }

bool backend_restore(void) { return check(kedge_restore(kedge, NULL)) == KEDGE_OK; }

void backend_checkpoint(void) {
  check(kedge_checkpoint(kedge, progress.checkpoints, deferred ? KEDGE_DEFERRED : 0));
  for (int i = 0; i < REGIONS; i++) unwritten[i] = deferred;
}
#endif

void backend_open(void) {
  deferred = number("DEFERRED");
  check(kedge_open(&kedge, &(kedge_options_t){.rank = rank, .size = size}));
  for (int i = 0; i < REGIONS; i++) {
    snprintf(names[i], sizeof names[i], "region%d", i);
    protect(i);
  }
}

void backend_before_write(int region) {
  if (unwritten[region]) check(kedge_before_write(kedge, names[region]));
  unwritten[region] = false;
}

bool backend_saved(void) {
  kedge_status_t status;
  check(kedge_status(kedge, &status));
  require(!status.skips, status.skip_reason);
  return status.saved.step == progress.checkpoints;
}
