/* Whether the blocks of global arrays lie where they were saved. */
#include "private.h"

static bool is_block(const struct item *region) { return kdg_value(region->text, "global=").bytes; }
bool kdg_is_described(const struct item *region) { return is_block(region) || kdg_value(region->text, "same=").bytes; }

void kdg_array_name(const struct item *region, char name[MAX_NAME + 1]) {
  struct value array = kdg_value(region->text, "array=");
  snprintf(name, MAX_NAME + 1, "%.*s", array.bytes ? array.bytes : MAX_NAME, array.bytes ? array.text : region->name);
}

static bool has_moved(const struct item *r, const struct item *saved) {
  static const char *const keys[] = {"array=", "global=", "offset=", "halo=", "shape=", "order="};
  bool moved = false;
  for (size_t i = 0; saved && is_block(r) && is_block(saved) && i < sizeof keys / sizeof *keys; i++) moved |= kdg_differ(r, saved, keys[i]);
  return moved;
}

/* Whether the protected regions need anything but the shard that the rank saved. */
bool kdg_must_reshard(const kedge_t *k) {
  bool moved = k->regions->saved.ranks, added = false, described = true;
  for (const struct item *r = k->regions->list.at; !moved && r < k->regions->list.at + k->regions->list.count; r++) {
    const struct item *saved = kdg_find(&k->regions->saved.items, r->name);
    described &= kdg_is_described(r);
    if (!r->pass) added |= !saved, moved = has_moved(r, saved);
  }
  return moved || (added && described);
}

bool kdg_must_reshard_field(const kedge_t *k, const struct item *field) {
  const struct item *saved = kdg_find(&k->regions->saved.items, field->name);
  if (!saved && kdg_find_saved(k, field->name)) return true;
  bool elsewhere = !saved && kdg_is_described(field);
  for (size_t i = 0; elsewhere && !k->regions->saved.ranks && i < k->regions->saved.items.count; i++) elsewhere = kdg_is_described(&k->regions->saved.items.at[i]);
  return k->regions->saved.ranks || elsewhere || has_moved(field, saved);
}

static bool add_array(int fd, const struct item *block, bool lacked) {
  char array[MAX_NAME + 1];
  kdg_array_name(block, array);
  uint64_t word = kdg_hash(0, array) << 1 | lacked;
  return write(fd, &word, sizeof word) == sizeof word;
}

/* Makes a file with a word for each block that the rank has, or saved and now lacks: see RoundReport in node.proto. */
int kdg_list_arrays(kedge_t *k, int *fd) {
  bool written = (*fd = memfd_create("kedge-arrays", MFD_CLOEXEC)) >= 0;
  for (const struct item *r = k->regions->list.at; written && r < k->regions->list.at + k->regions->list.count; r++)
    if (is_block(r)) written = add_array(*fd, r, false);
  for (const struct item *saved = k->regions->saved.items.at; written && saved < k->regions->saved.items.at + k->regions->saved.items.count; saved++)
    if (is_block(saved) && !kdg_find(&k->regions->list, saved->name)) written = add_array(*fd, saved, true);
  return written ? KEDGE_OK : kdg_fail_errno(k, "list the arrays");
}
