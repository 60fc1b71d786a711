/* SCR. Its settings are in the file that scr.go writes. */
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

#include "model.h"

void backend_open(void) {
  setenv("SCR_PREFIX", in_rig("store/job"), 1);
  setenv("SCR_CONF_FILE", in_rig("scr.conf"), 1);
  require(SCR_Init() == SCR_SUCCESS, "SCR_Init");
}

static const char *route(const char *dataset) {
  static char path[SCR_MAX_FILENAME];
  char name[2 * SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "store/job/%s/rank%d", dataset, rank);
  require(SCR_Route_file(in_rig(name), path) == SCR_SUCCESS, name);
  return path;
}

void backend_restore(void) {
  char dataset[SCR_MAX_FILENAME];
  int found;
  require(SCR_Have_restart(&found, NULL) == SCR_SUCCESS, "SCR_Have_restart");
  if (!found) return;
  require(SCR_Start_restart(dataset) == SCR_SUCCESS, "SCR_Start_restart");
  require(SCR_Complete_restart(state_read(route(dataset))) == SCR_SUCCESS, "SCR_Complete_restart");
}

unsigned backend_advise(void) { return own_advice(); }

void backend_checkpoint(bool last) {
  (void)last; /* SCR_Finalize flushes it */
  char dataset[32];
  snprintf(dataset, sizeof dataset, "step%lld", (long long)progress.step);
  require(SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT) == SCR_SUCCESS, "SCR_Start_output");
  require(SCR_Complete_output(state_write(route(dataset))) == SCR_SUCCESS, "SCR_Complete_output");
}

void backend_close(void) { require(SCR_Finalize() == SCR_SUCCESS, "SCR_Finalize"); }
