/* Tells whether a save or a load by value is under way, and keeps its failure. */
#include "loop.h"

/* Keeps the loop's first failure and its message, which later calls may overwrite. code may be KEDGE_OK. Returns that failure. */
int kdg_fail_loop(kedge_t *k, int code) {
  struct fields *f = k->fields;
  if (f->failure) return kdg_fail(k, f->failure, "%s", f->error);
  if (code) strcpy(f->error, k->error);
  return f->failure = code;
}

static enum turn turn_of(const kedge_t *k) { return k && k->fields ? k->fields->turn : NO_TURN; }

bool kdg_is_saving(const kedge_t *k) { return turn_of(k) == LISTING || turn_of(k) == COPYING; }
bool kdg_is_loading(const kedge_t *k) { return turn_of(k) == LOADING; }
bool kdg_is_setting_up(const kedge_t *k) { return turn_of(k) == REMEMBERING || turn_of(k) == RECALLING; }
int kedge_is_loading(const kedge_t *k) { return turn_of(k) == LOADING || turn_of(k) == RECALLING; }

int kedge_has(const kedge_t *k, const char *name) {
  if (kdg_recalled(k)) return kdg_find(kdg_recalled(k), name) != NULL;
  return kdg_is_loading(k) && (kdg_find_saved(k, name) || kdg_find(&k->fields->arrays, name));
}

/* Fails the call, and the loop too, if one is under way. */
int kdg_check_no_loop(kedge_t *k, const char *call) {
  if (!turn_of(k)) return KEDGE_OK;
  char why[KEDGE_ERROR_BYTES];
  snprintf(why, sizeof why, "%s was called before the loop of %s had ended; let that loop finish, and use kedge_cancel to give it up", call,
           kdg_is_saving(k) ? "kedge_saving" : kdg_is_loading(k) ? "kedge_loading" : "kedge_setting_up");
  kdg_fail_loop(k, kdg_fail(k, KEDGE_EINVAL, "%s", why));
  return kdg_fail(k, KEDGE_EINVAL, "%s", why);
}

/* Fails a call that would leave the handle's fields out. */
int kdg_check_no_fields(kedge_t *k) {
  if (!k->fields || !k->fields->count) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EINVAL, "rank %d has fields, which only kedge_saving and kedge_loading can reach; use those", k->rank);
}

int kedge_cancel(kedge_t *k, const char *why) {
  int code = kdg_usable(k);
  if (code) return code;
  char reason[KEDGE_ERROR_BYTES];
  snprintf(reason, sizeof reason, "%s", why && *why ? why : "the application called kedge_cancel");
  code = kdg_fail(k, KEDGE_EINVAL, "%s", reason);
  if (kdg_is_setting_up(k)) k->fields->cancelled = true;
  return turn_of(k) ? kdg_fail_loop(k, code) : code;
}
