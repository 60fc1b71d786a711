/* What the probed checkpoint holds for this rank, and whether the regions fit that. */
#include "private.h"

static int index_table(kedge_t *k, const struct view *v, struct items *items) {
  for (const struct entry *e = v->entries; e < v->entries + v->table->entries; e++) {
    struct item *item = kdg_add(items, v->names + e->name_at);
    if (item && item - items->at != e - v->entries)
      return kdg_fail(k, KEDGE_ESYSTEM, "the checkpoint names \"%s\" twice; run `kedge verify`", item->name);
    if (!item || (e->description_bytes && !(item->text = strdup(v->names + e->description_at)))) return kdg_fail_errno(k, "list the saved regions");
    item->offset = e->offset, item->bytes = e->bytes;
  }
  return KEDGE_OK;
}

const struct saved *kdg_saved(const kedge_t *k) { return &k->regions->saved; }

void kdg_unmap_saved(kedge_t *k) { kdg_free_table(&k->regions->saved.view); }

void kdg_forget_saved(kedge_t *k) {
  kdg_unmap_saved(k);
  kdg_free_items(&k->regions->saved.items);
  kdg_free_items(&k->regions->saved.arrays);
}

/* Takes the reply to a probe. */
int kdg_read_saved(kedge_t *k, const struct message *reply, int fd) {
  int code = kdg_read_table(k, &k->regions->saved.view, fd);
  if (!code && (code = index_table(k, &k->regions->saved.view, &k->regions->saved.items))) kdg_unmap_saved(k);
  if (code) return code;
  k->regions->saved.ranks = reply->arg[2];
  k->regions->saved.info = (kedge_info_t){(int64_t)reply->arg[0], (int64_t)reply->arg[1]};
  return KEDGE_OK;
}

int kdg_read_items(kedge_t *k, int fd, struct items *items) {
  struct view v = {0};
  int code = kdg_read_table(k, &v, fd);
  if (!code) code = index_table(k, &v, items);
  kdg_free_table(&v);
  return code;
}

/* Takes the reply to ARRAYS. */
int kdg_read_saved_arrays(kedge_t *k, int fd) { return kdg_read_items(k, fd, &k->regions->saved.arrays); }

/* Returns what this rank saved under the name, or else the global array, whichever ranks saved it. */
const struct item *kdg_find_saved(const kedge_t *k, const char *name) {
  const struct item *own = kdg_find(&k->regions->saved.items, name);
  return own ? own : kdg_find(&k->regions->saved.arrays, name);
}

bool kdg_is_saved_file(const kedge_t *k, const struct item *saved) { return k->regions->saved.view.entries[saved - k->regions->saved.items.at].is_file; }

uint64_t kdg_hash_of_sizes(const kedge_t *k) {
  uint64_t hash = 0;
  FOR_ITEMS(e, &k->regions->saved.items) hash = kdg_hash(hash + e->bytes, e->name);
  return hash | 1;
}

/* Fails unless every protected region can take its saved bytes. It lists all that cannot. */
int kdg_match_regions(kedge_t *k) {
  struct list unsaved = {0}, different = {0}, unprotected = {0};
  int code = KEDGE_OK;
  char first[sizeof k->error];
  FOR_ITEMS(r, &k->regions->list) {
    if (r->pass) continue;
    const struct item *saved = kdg_find(&k->regions->saved.items, r->name);
    if (!saved || kdg_is_saved_file(k, saved)) kdg_list(&unsaved, r->name);
    else if (!code && (code = kdg_check_meaning(k, r, saved))) strcpy(first, k->error);
    else if (code && kdg_check_meaning(k, r, saved)) kdg_list(&different, r->name);
  }
  if (!unsaved.count) return code ? kdg_fail(k, code, "%s%s%s", first, different.count ? ". These differ too: " : "", different.text) : KEDGE_OK;
  FOR_ITEMS(saved, &k->regions->saved.items)
    if (!kdg_is_saved_file(k, saved) && !kdg_find(&k->regions->list, saved->name)) kdg_list(&unprotected, saved->name);
  return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has no region %s for rank %d; protect a new region after the restore%s%s", unsaved.text, k->rank,
                  unprotected.count ? ". It has these, which are not protected: " : "", unprotected.text);
}
