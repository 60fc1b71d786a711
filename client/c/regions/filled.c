/* Which of a checkpoint's regions the restores have filled. */
#include "private.h"

/* Finds the array that a region is, or is a block of. */
static const struct item *array_of(const struct items *arrays, const struct item *region) {
  char array[MAX_NAME + 1];
  kdg_array_name(region, array);
  return kdg_find(arrays, array);
}

/* Restores of one checkpoint add up, so that a program can restore in several steps. */
int kdg_note_unfilled(kedge_t *k, bool anew) {
  if (k->regions->restored_id == k->regions->saved.info.id && !anew) return KEDGE_OK;
  kdg_waive_all(k);
  kdg_free_items(&k->regions->loaded);
  FOR_ITEMS(saved, &k->regions->saved.items) {
    if (kdg_is_saved_file(k, saved)) continue;
    struct item *item = kdg_add(&k->regions->unfilled, saved->name);
    if (!item) return kdg_fail_errno(k, "list the saved regions");
    item->placed = array_of(&k->regions->saved.arrays, saved);
  }
  FOR_ITEMS(array, &k->regions->saved.arrays)
    if (!kdg_add(&k->regions->unloaded, array->name)) return kdg_fail_errno(k, "list the saved arrays");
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

static uint64_t interior_cells(const struct item *block) {
  struct value shape = kdg_value(block->text, "shape="), halo = kdg_value(block->text, "halo=");
  uint64_t cells = 1;
  for (char *s = (char *)shape.text, *h = (char *)halo.text; s < shape.text + shape.bytes && h < halo.text + halo.bytes; s++, h++) {
    uint64_t extent = strtoull(s, &s, 10) - strtoull(h, &h, 10);
    cells *= extent - strtoull(h + (*h == ':'), &h, 10);
  }
  return cells;
}

static bool note_loaded(kedge_t *k, const struct item *r) {
  /* A region that does not say where it lies was filled as it was saved. */
  const struct item *place = kdg_is_described(r) ? r : kdg_find_saved(k, r->name);
  const struct item *array = place ? array_of(&k->regions->saved.arrays, place) : NULL;
  char key[SUM_DIGITS + 1] = "";
  if (!array) return true;
  kdg_spell_sum(key, kdg_hash(hash_of_place(place), array->name));
  struct item *loaded = kdg_add(&k->regions->loaded, key);
  if (loaded && !loaded->text) loaded->text = strdup(array->name), loaded->bytes = interior_cells(place) - (uint64_t)r->uncovered;
  return loaded && loaded->text;
}

/* Makes a file with a line for each place that the rank has filled from the checkpoint: its saved cells, and its array. */
int kdg_list_loaded(kedge_t *k, int *fd) {
  bool written = (*fd = memfd_create("kedge-loaded", MFD_CLOEXEC)) >= 0;
  FOR_ITEMS(r, &k->regions->list) written = written && note_loaded(k, r);
  FOR_ITEMS(each, &k->regions->loaded) written = written && dprintf(*fd, "%lld %s\n", (long long)each->bytes, each->text) > 0;
  return written ? KEDGE_OK : kdg_fail_errno(k, "list what was loaded");
}

/* Takes the reply to RESTORED, with its table if it has one. */
int kdg_note_filled(kedge_t *k, const struct message *reply, int fd) {
  struct items *unloaded = &k->regions->unloaded, still = {0};
  k->regions->resharded = reply->arg[0], k->regions->dropped = reply->arg[1];
  FOR_ITEMS(r, &k->regions->list) {
    r->filled = hash_of_place(r);
    kdg_remove(&k->regions->unfilled, r->name);
  }
  if (fd < 0) return KEDGE_OK;
  int code = kdg_read_items(k, fd, &still);
  for (size_t i = unloaded->count; !code && i--;)
    if (!kdg_find(&still, unloaded->at[i].name)) kdg_remove(unloaded, unloaded->at[i].name);
  kdg_free_items(&still);
  return code;
}

/* A checkpoint without a saved region would in time push out the last that has it. After a restore on another layout, a rank answers
 * only for what it protects, until the run has saved: it must have filled that, or the run all of its array. The leader judges the rest. */
int kdg_check_filled(kedge_t *k, bool by_value, bool has_saved) {
  struct list names = {0};
  if (has_saved) kdg_free_items(&k->regions->unloaded);
  FOR_ITEMS(saved, &k->regions->unfilled)
    if (!k->regions->resharded || (!saved->placed && kdg_find(&k->regions->list, saved->name))) kdg_list(&names, saved->name);
  for (size_t i = 0; k->regions->resharded && k->regions->unloaded.count && i < k->regions->list.count; i++) {
    const struct item *r = &k->regions->list.at[i];
    if (array_of(&k->regions->unloaded, r) && r->filled != hash_of_place(r)) kdg_list(&names, r->name);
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
    bool new_array = k->regions->saved.arrays.count && !array_of(&k->regions->saved.arrays, r);
    if (kdg_value(r->text, "global=").bytes && r->filled != hash_of_place(r) && !new_array) return r->name;
  }
  return NULL;
}

int64_t kdg_restored_id(const kedge_t *k) { return k->regions->restored_id; }

bool kdg_is_unfilled(const kedge_t *k, const char *name) { return kdg_find(&k->regions->unfilled, name); }

void kdg_unfill(kedge_t *k, const char *name) { kdg_add(&k->regions->unfilled, name); }

/* Returns whether the name was still to be restored. */
bool kdg_waive(kedge_t *k, const char *name) {
  const struct item *saved = kdg_find(&k->regions->saved.items, name);
  char array[MAX_NAME + 1] = "";
  if (saved && kdg_is_unfilled(k, name)) kdg_array_name(saved, array);
  return kdg_remove(&k->regions->unfilled, name) + kdg_remove(&k->regions->unloaded, *array ? array : name);
}

void kdg_waive_all(kedge_t *k) { kdg_free_items(&k->regions->unfilled), kdg_free_items(&k->regions->unloaded); }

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
