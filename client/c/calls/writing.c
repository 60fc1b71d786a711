/* The calls about outputs that depend on how far the run has got. */
#include "private.h"
#include "../history.h"

int kedge_output_path(kedge_t *k, const char *name, char *path, size_t size) {
  if (path && size) *path = 0;
  int code = kdg_usable(k);
  if (code) return code;
  code = kdg_give_output_path(k, name, path, size, k->progress->started);
  return code ? kdg_refuse(k, name, code) : KEDGE_OK;
}

void kedge_flush_outputs(kedge_t *k, int64_t (*flush)(const char *path, const char *name, int fd)) {
  if (k && !k->forked && !k->broken && !kdg_is_saving(k)) kdg_flush_by_binding(k, flush);
}

void kedge_move_units(kedge_t *k, int (*move)(const char *path, const char *name, int64_t bytes, char last)) {
  if (k && !k->forked && !k->broken) kdg_move_units(k, move);
}

int kedge_restart_outputs(kedge_t *k) {
  int code = kdg_usable(k);
  return code || !kdg_restored_id(k) || kdg_tally(k).calls != k->progress->restored_after ? code : kdg_restart_feeds(k);
}
