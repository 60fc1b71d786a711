/* Which of a checkpoint's regions the restores have filled. */
#include "private.h"

/* Restores of one checkpoint add up, so that a program can restore in several steps. */
int kdg_note_unfilled(kedge_t *k, bool anew) {
  if (k->regions->restored_id == k->regions->saved.info.id && !anew) return KEDGE_OK;
  kdg_free_items(&k->regions->unfilled);
  FOR_ITEMS(saved, &k->regions->saved.items)
    if (!kdg_is_saved_file(k, saved) && !kdg_add(&k->regions->unfilled, saved->name)) return kdg_fail_errno(k, "list the saved regions");
  k->regions->restored_id = k->regions->saved.info.id;
  return KEDGE_OK;
}

static uint64_t hash_of_place(const struct item *r) {
  static const char *const keys[] = {"array=", "global=", "offset=", "halo=", "shape="};
  uint64_t hash = 0;
  for (size_t i = 0; i < sizeof keys / sizeof *keys; i++) {
    struct value v = kdg_value(r->text, keys[i]);
    hash = kdg_sum(hash, v.text, (uint64_t)v.bytes);
  }
  return hash;
}

void kdg_note_filled(kedge_t *k, bool resharded, bool dropped) {
  k->regions->resharded = resharded, k->regions->dropped = dropped;
  FOR_ITEMS(r, &k->regions->list) {
    char array[MAX_NAME + 1];
    kdg_array_name(r, array);
    r->filled = hash_of_place(r);
    kdg_remove(&k->regions->unfilled, r->name);
    if (k->regions->saved.ranks) kdg_remove(&k->regions->unfilled, array);
  }
}

/* A checkpoint without a saved region would in time push out the last that has it. After a restore on
 * another layout, a rank answers only for what it protects. The leader sees that some rank has the rest. */
int kdg_check_filled(kedge_t *k, bool by_value) {
  struct list names = {0};
  for (size_t i = 0; !k->regions->resharded && i < k->regions->unfilled.count; i++) kdg_list(&names, k->regions->unfilled.at[i].name);
  for (size_t i = 0; k->regions->resharded && k->regions->unfilled.count && i < k->regions->list.count; i++) {
    char array[MAX_NAME + 1];
    kdg_array_name(&k->regions->list.at[i], array);
    if (kdg_find(&k->regions->unfilled, k->regions->list.at[i].name) || (k->regions->saved.ranks && kdg_find(&k->regions->unfilled, array)))
      kdg_list(&names, k->regions->list.at[i].name);
  }
  if (!names.count) return KEDGE_OK;
  const char *way_on = by_value ? "load each field, or drop it with kedge_drop" : "protect each region before kedge_restore, or drop it with kedge_unprotect";
  return kdg_fail(k, KEDGE_EUNSAFE, "rank %d has not restored %s, which checkpoint %lld holds; %s, or if you mean it, set KEDGE_REPLACE=%lld",
                  k->rank, names.text, (long long)k->regions->restored_id, way_on, (long long)k->regions->restored_id);
}

/* Returns the name of a block that was protected, or moved, only after a restore on another layout. The leader goes
 * by the next checkpoint's blocks to see that every saved cell was taken, and such a block would mislead it. */
const char *kdg_late_block(const kedge_t *k) {
  FOR_ITEMS(r, &k->regions->list) {
    char array[MAX_NAME + 1];
    kdg_array_name(r, array);
    bool new_array = k->regions->saved.ranks && k->regions->saved.view.table && !kdg_find(&k->regions->saved.items, array);
    if (kdg_value(r->text, "global=").bytes && r->filled != hash_of_place(r) && !new_array) return r->name;
  }
  return NULL;
}

int64_t kdg_restored_id(const kedge_t *k) { return k->regions->restored_id; }

bool kdg_is_unfilled(const kedge_t *k, const char *name) { return kdg_find(&k->regions->unfilled, name); }

void kdg_unfill(kedge_t *k, const char *name) { kdg_add(&k->regions->unfilled, name); }

void kdg_waive(kedge_t *k, const char *name) { kdg_remove(&k->regions->unfilled, name); }

void kdg_waive_all(kedge_t *k) { kdg_free_items(&k->regions->unfilled); }

/* Adds to the note of a restore that has succeeded. */
void kdg_note_uncovered(kedge_t *k) {
  struct list names = {0};
  FOR_ITEMS(r, &k->regions->list)
    if (r->uncovered) kdg_list(&names, r->name);
  if (names.count) kdg_fail(k, KEDGE_OK, "no saved block had some cells of %s on rank %d, so they keep their values", names.text, k->rank);
}

int kedge_layout_changed(kedge_t *k, int *changed) {
  int code = kdg_usable(k);
  if (code) return code;
  if (!changed) return kdg_fail(k, KEDGE_EINVAL, "kedge_layout_changed needs somewhere to put the answer");
  *changed = k->regions->resharded || k->regions->dropped;
  return KEDGE_OK;
}

int kedge_uncovered(kedge_t *k, const char *name, int64_t *cells) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions->list, name);
  if (!region || !cells) return kdg_fail(k, KEDGE_EINVAL, "kedge_uncovered needs the name of a block that was restored, and somewhere to put the count");
  *cells = region->uncovered;
  return KEDGE_OK;
}
