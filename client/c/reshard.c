/* A restore on another layout. The agent gathers each region's cells in a buffer, and
 * says which parts of it they are. The rank copies those, and leaves the rest alone. */
#include "fields.h"

static bool is_block(const struct item *region) { return kdg_value(region->text, "global=").bytes; }
static bool is_described(const struct item *region) { return is_block(region) || kdg_value(region->text, "same=").bytes; }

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
  bool moved = k->saved_ranks, added = false, described = true;
  for (const struct item *r = k->regions.at; !moved && r < k->regions.at + k->regions.count; r++) {
    const struct item *saved = kdg_find(&k->saved_items, r->name);
    described &= is_described(r);
    if (!r->pass) added |= !saved, moved = has_moved(r, saved);
  }
  return moved || (added && described);
}

bool kdg_must_reshard_field(const kedge_t *k, const struct item *field) {
  const struct item *saved = kdg_find(&k->saved_items, field->name);
  bool elsewhere = !saved && is_described(field);
  for (size_t i = 0; elsewhere && !k->saved_ranks && i < k->saved_items.count; i++) elsewhere = is_described(&k->saved_items.at[i]);
  return k->saved_ranks || elsewhere || has_moved(field, saved);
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
  for (const struct item *r = k->regions.at; written && r < k->regions.at + k->regions.count; r++)
    if (is_block(r)) written = add_array(*fd, r, false);
  for (const struct item *saved = k->saved_items.at; written && saved < k->saved_items.at + k->saved_items.count; saved++)
    if (is_block(saved) && !kdg_find(&k->regions, saved->name)) written = add_array(*fd, saved, true);
  return written ? KEDGE_OK : kdg_fail_errno(k, "list the arrays");
}

/* What one request is for: the protected regions, or else one field. */
struct wanted {
  struct item *first, *end;
  const struct strided *field; /* its memory, or NULL */
};

static bool is_wanted(const struct wanted *w, const struct item *r) { return w->field || !r->pass; }

static int list_wanted(kedge_t *k, const struct wanted *w, int *fd) {
  struct list plain = {0};
  for (const struct item *r = w->first; r < w->end; r++)
    if (is_wanted(w, r) && !is_described(r)) kdg_list(&plain, r->name);
  if (plain.count)
    return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint was saved on another layout, and rank %d does not say where %s lies in a global array; "
                    "make each a block or the same on every rank, or leave it out of the restore", k->rank, plain.text);
  bool written = (*fd = memfd_create("kedge-wanted", MFD_CLOEXEC)) >= 0;
  for (const struct item *r = w->first; written && r < w->end; r++)
    if (is_wanted(w, r)) written = dprintf(*fd, "%zu%c%s%c%s%c", (size_t)r->bytes, 0, r->name, 0, r->text, 0) > 0;
  return written ? KEDGE_OK : kdg_fail_errno(k, "list the regions");
}

/* The agent's answer, as far as it has been read. */
struct words {
  const uint64_t *next, *end;
  bool malformed;
};

static uint64_t next_word(struct words *w, uint64_t most) {
  if (w->next < w->end && *w->next <= most) return *w->next++;
  w->malformed = true;
  return 0;
}

struct level {
  uint64_t count, spacing;
};

static void copy_runs(enum half half, const struct strided *to, const char *from, uint64_t offset, uint64_t run, const struct level *level, uint64_t levels) {
  if (!levels) kdg_scatter(half, to, offset, run, from + offset);
  for (uint64_t i = 0; levels && i < level->count; i++) copy_runs(half, to, from, offset + i * level->spacing, run, level + 1, levels - 1);
}

static void copy_patch(enum half half, struct words *w, const struct strided *region, const char *from) {
  struct level level[8];
  uint64_t offset = next_word(w, region->bytes), run = next_word(w, region->bytes - offset), levels = next_word(w, 8);
  uint64_t room = region->bytes - offset - run;
  for (uint64_t i = 0; i < levels; i++) {
    level[i].count = kdg_max(1, next_word(w, region->bytes));
    level[i].spacing = next_word(w, room / kdg_max(1, level[i].count - 1));
    room -= (level[i].count - 1) * level[i].spacing;
  }
  if (!w->malformed) copy_runs(half, region, from, offset, run, level, levels);
}

static void copy_patches(enum half half, struct words *w, const struct strided *region, const char *from) {
  for (uint64_t patches = next_word(w, INT64_MAX); patches && !w->malformed; patches--) copy_patch(half, w, region, from);
}

/* Needs the lock. */
static int copy_regions(kedge_t *k, const struct wanted *wanted, struct words *w, struct mapping *buffer) {
  for (struct item *r = wanted->first; !w->malformed && r < wanted->end; r++) {
    if (!is_wanted(wanted, r)) continue;
    struct strided region;
    kdg_one_run(&region, r);
    const struct strided *memory = wanted->field ? wanted->field : &region;
    uint64_t offset = next_word(w, buffer->bytes);
    if ((w->malformed |= r->bytes > buffer->bytes - offset)) break;
    r->uncovered = (int64_t)next_word(w, INT64_MAX);
    kdg_populate(buffer, offset, r->bytes);
    k->torn = true;
    struct words again = *w;
    copy_patches(VALUES, w, memory, buffer->base + offset);
    copy_patches(ZEROS, &again, memory, buffer->base + offset);
  }
  return w->malformed ? kdg_fail(k, KEDGE_ESYSTEM, "the agent sent a malformed list of cells; use one version of Kedge for both") : KEDGE_OK;
}

static int take_cells(kedge_t *k, const struct wanted *wanted, int patches, const struct message *fetched, int buffer_fd) {
  struct stat info;
  bool any = false;
  for (const struct item *r = wanted->first; !any && r < wanted->end; r++) any = is_wanted(wanted, r);
  if (!any) return KEDGE_OK;
  const uint64_t *words = fstat(patches, &info) ? MAP_FAILED : mmap(NULL, (size_t)info.st_size, PROT_READ, MAP_SHARED, patches, 0);
  if (words == MAP_FAILED) return kdg_fail_errno(k, "map the list of cells");
  kdg_lock(k);
  struct mapping *buffer = kdg_map(k, fetched, buffer_fd);
  int code = buffer ? copy_regions(k, wanted, &(struct words){words, words + (size_t)info.st_size / sizeof *words, false}, buffer)
                    : kdg_fail_errno(k, "map the restored blocks");
  kdg_unlock(k);
  munmap((void *)words, (size_t)info.st_size);
  return code;
}

/* If it was the agent that failed, the restore has ended, and the agent expects no RESTORED. */
static int reshard(kedge_t *k, const struct wanted *w, bool *ended) {
  int wanted = -1, patches = -1, buffer = -1;
  struct message m = {.kind = RESHARD};
  int code = list_wanted(k, w, &wanted);
  if (!code) {
    code = kdg_tell(k, &m, &wanted, 1);
    if (!code) code = kdg_await(k, &m, &patches, NEVER);
    m = (struct message){.kind = FETCH, .arg = {m.arg[0]}};
    if (!code) code = kdg_ask(k, &m, &buffer, NEVER);
    *ended = code;
  }
  if (!code) code = take_cells(k, w, patches, &m, buffer);
  kdg_close(&wanted);
  kdg_close(&patches);
  kdg_close(&buffer);
  return code;
}

int kdg_reshard(kedge_t *k, bool *ended) { return reshard(k, &(struct wanted){k->regions.at, k->regions.at + k->regions.count, NULL}, ended); }

/* A field that does not say where it lies is asked for as it was saved. */
int kdg_reshard_field(kedge_t *k, struct item *field, const struct strided *memory, bool *ended) {
  const struct item *saved = kdg_find(&k->saved_items, field->name);
  struct item asked = *field;
  int code = KEDGE_OK;
  if (!is_described(field) && saved && is_described(saved)) code = kdg_check_meaning(k, field, saved), asked.text = saved->text;
  if (!code) code = reshard(k, &(struct wanted){&asked, &asked + 1, memory}, ended);
  field->uncovered = asked.uncovered;
  return code;
}

/* Adds to the note of a restore that has succeeded. */
void kdg_note_uncovered(kedge_t *k) {
  struct list names = {0};
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++)
    if (r->uncovered) kdg_list(&names, r->name);
  if (names.count) kdg_fail(k, KEDGE_OK, "no saved block had some cells of %s on rank %d, so they keep their values", names.text, k->rank);
}

int kedge_layout_changed(kedge_t *k, int *changed) {
  int code = kdg_usable(k);
  if (code) return code;
  if (!changed) return kdg_fail(k, KEDGE_EINVAL, "kedge_layout_changed needs somewhere to put the answer");
  *changed = k->resharded || k->dropped;
  return KEDGE_OK;
}

int kedge_uncovered(kedge_t *k, const char *name, int64_t *cells) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions, name);
  if (!region || !cells) return kdg_fail(k, KEDGE_EINVAL, "kedge_uncovered needs the name of a block that was restored, and somewhere to put the count");
  *cells = region->uncovered;
  return KEDGE_OK;
}
