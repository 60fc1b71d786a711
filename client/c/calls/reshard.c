/* A restore on another layout. The agent gathers each region's cells in a buffer, and
 * says which parts of it they are. The rank copies those, and leaves the rest alone. */
#include "private.h"

/* What one request is for: the protected regions, or else one field. */
struct wanted {
  struct item *first, *end;
  const struct strided *field; /* its memory, or NULL */
};

static bool is_wanted(const struct wanted *w, const struct item *r) { return w->field || !r->pass; }

static int list_wanted(kedge_t *k, const struct wanted *w, int *fd) {
  struct list plain = {0};
  for (const struct item *r = w->first; r < w->end; r++)
    if (is_wanted(w, r) && !kdg_is_described(r)) kdg_list(&plain, r->name);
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
    k->progress->torn = true;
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

int kdg_reshard(kedge_t *k, bool *ended) { return reshard(k, &(struct wanted){kdg_regions(k)->at, kdg_regions(k)->at + kdg_regions(k)->count, NULL}, ended); }

/* A field that does not say where it lies is asked for as it was saved. */
int kdg_reshard_field(kedge_t *k, struct item *field, const struct strided *memory, bool *ended) {
  const struct item *saved = kdg_find_saved(k, field->name);
  struct item asked = *field;
  int code = KEDGE_OK;
  if (!kdg_is_described(field) && saved && kdg_is_described(saved)) code = kdg_check_meaning(k, field, saved), asked.text = saved->text;
  if (!code) code = reshard(k, &(struct wanted){&asked, &asked + 1, memory}, ended);
  field->uncovered = asked.uncovered;
  return code;
}
