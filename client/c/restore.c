/* Probing for a checkpoint, and restoring from it. */
#include "fields.h"
#include "history.h"

static int index_saved(kedge_t *k) {
  const struct view *v = &k->saved;
  for (const struct entry *e = v->entries; e < v->entries + v->table->entries; e++) {
    struct item *item = kdg_add(&k->saved_items, v->names + e->name_at);
    if (item && item - k->saved_items.at != e - v->entries)
      return kdg_fail(k, KEDGE_ESYSTEM, "the checkpoint names \"%s\" twice; run `kedge verify`", item->name);
    if (!item || (e->description_bytes && !(item->text = strdup(v->names + e->description_at)))) return kdg_fail_errno(k, "list the saved regions");
    item->offset = e->offset, item->bytes = e->bytes;
  }
  return KEDGE_OK;
}

static bool is_saved_file(const kedge_t *k, const struct item *saved) { return k->saved.entries[saved - k->saved_items.at].is_file; }

static int probe(kedge_t *k, kedge_info_t *info) {
  int fd = -1;
  kdg_finish_patiently(k);
  kdg_settle_outputs(k);
  kdg_free_table(&k->saved);
  kdg_free_items(&k->saved_items);
  k->probed = false, k->told_sizes = 0;
  struct message m = {.kind = PROBE, .arg = {k->region_bytes}};
  int code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  if (!code) code = kdg_ask(k, &m, &fd, NEVER);
  if (code == KEDGE_NONE && fd >= 0) { /* the buffer of the first snapshot */
    kdg_lock(k);
    kdg_map(k, &m, fd);
    kdg_unlock(k);
  }
  if (!code) code = kdg_read_table(k, &k->saved, fd);
  kdg_close(&fd);
  int unclaimed = code == KEDGE_NONE ? kdg_claim_outputs(k) : KEDGE_OK; /* the program begins them anew */
  if (unclaimed) return unclaimed;
  if (!code && (code = index_saved(k))) kdg_free_table(&k->saved);
  if (code) return code;
  k->probed = true, k->saved_after = k->calls;
  k->saved_ranks = m.arg[2];
  k->saved_info = (kedge_info_t){(int64_t)m.arg[0], (int64_t)m.arg[1]};
  if (info) *info = k->saved_info;
  return kdg_fail(k, KEDGE_OK, "%s", m.text); /* what was passed over, if anything */
}

/* A program that overlooks a failed restore begins again at its first step, and
 * its checkpoints would push the real ones out. kedge_checkpoint refuses them. */
static int note_start(kedge_t *k, int code, bool has_state) {
  if (code < 0 || (has_state && code != KEDGE_NONE)) k->restores++;
  if (k->torn) k->started = k->torn = false; /* the regions no longer hold the run's state either */
  if (has_state) k->started = true, k->unrestored = false;
  else if (code < 0) k->unrestored = !k->started;
  return code;
}

int kedge_probe(kedge_t *k, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (!code) code = kdg_check_no_loop(k, "kedge_probe");
  if (code) return code;
  code = probe(k, info);
  return note_start(k, code, code == KEDGE_NONE);
}

static uint64_t hash_of_sizes(const kedge_t *k) {
  uint64_t hash = 0;
  for (const struct item *e = k->saved_items.at; e < k->saved_items.at + k->saved_items.count; e++) hash = kdg_hash(hash + e->bytes, e->name);
  return hash | 1;
}

/* A probe waits for the other ranks to make this one's latest call, and they may be waiting for this one. */
static bool may_probe(kedge_t *k) {
  if (k->size == 1) return true;
  kdg_finish_patiently(k);
  for (int64_t deadline = kdg_after(5 * SECOND); kdg_now() < deadline; usleep(1000)) {
    kdg_read_status(k);
    if (kdg_max(k->saved_seq, k->skipped_seq) >= k->calls) return true;
  }
  return false;
}

/* A checkpoint call may have made another the newest. */
static int have_entries(kedge_t *k) {
  int code = kdg_usable(k);
  if (code || (k->saved.table && (k->saved_after == k->calls || k->told_sizes))) return code;
  if (!k->saved.table || may_probe(k)) return kedge_probe(k, NULL);
  k->told_sizes = hash_of_sizes(k);
  return KEDGE_OK;
}

int kedge_saved_size(kedge_t *k, const char *name, size_t *bytes) {
  int code = have_entries(k);
  if (code) return code;
  if (!name || !bytes) return kdg_fail(k, KEDGE_EINVAL, "kedge_saved_size needs a name, and somewhere to put the size");
  const struct item *e = kdg_find(&k->saved_items, name);
  if (!e) return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint holds nothing named \"%s\" for rank %d; kedge_saved_entry lists what it has", name, k->rank);
  if (k->saved_ranks && !kdg_value(e->text, "same=").bytes)
    return kdg_fail(k, KEDGE_EMISMATCH, "\"%s\" was saved in blocks on %llu ranks, so it has no size for rank %d; keep its global shape in a region "
                    "that is the same on every rank, and restore that first", name, (unsigned long long)k->saved_ranks, k->rank);
  *bytes = e->bytes;
  return KEDGE_OK;
}

int kedge_saved_description(kedge_t *k, const char *name, const char **description) {
  int code = kdg_usable(k);
  if (!code && !(k->saved.table && k->saved_after == k->calls)) {
    uint64_t told = k->told_sizes; /* the program has not asked for this probe */
    code = kedge_probe(k, NULL);
    k->told_sizes = told;
  }
  const struct item *saved = code ? NULL : kdg_find(&k->saved_items, name);
  *description = saved && saved->text ? saved->text : "";
  return code;
}

int kedge_saved_entry(kedge_t *k, size_t index, const char **name, size_t *bytes, int *is_file) {
  int code = have_entries(k);
  if (code) return code;
  if (index >= k->saved.table->entries) return kdg_fail(k, KEDGE_NONE, "the checkpoint holds %u regions and files for this rank", k->saved.table->entries);
  const struct entry *e = &k->saved.entries[index];
  if (name) *name = k->saved.names + e->name_at;
  if (bytes) *bytes = e->bytes;
  if (is_file) *is_file = e->is_file;
  return KEDGE_OK;
}

/* Fails unless every protected region can take its saved bytes. It lists all that cannot. */
static int match_regions(kedge_t *k) {
  struct list unsaved = {0}, different = {0}, unprotected = {0};
  int code = KEDGE_OK;
  char first[sizeof k->error];
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    if (r->pass) continue;
    const struct item *saved = kdg_find(&k->saved_items, r->name);
    if (!saved || is_saved_file(k, saved)) kdg_list(&unsaved, r->name);
    else if (!code && (code = kdg_check_meaning(k, r, saved))) strcpy(first, k->error);
    else if (code && kdg_check_meaning(k, r, saved)) kdg_list(&different, r->name);
  }
  if (!unsaved.count) return code ? kdg_fail(k, code, "%s%s%s", first, different.count ? ". These differ too: " : "", different.text) : KEDGE_OK;
  for (const struct item *saved = k->saved_items.at; saved < k->saved_items.at + k->saved_items.count; saved++)
    if (!is_saved_file(k, saved) && !kdg_find(&k->regions, saved->name)) kdg_list(&unprotected, saved->name);
  return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has no region %s for rank %d; protect a new region after the restore%s%s", unsaved.text, k->rank,
                  unprotected.count ? ". It has these, which are not protected: " : "", unprotected.text);
}

/* Restores of one checkpoint add up, so that a program can restore in several steps. */
static int note_unfilled(kedge_t *k, const struct fetched *s) {
  if (k->restored_id == k->saved_info.id && !s->anew) return KEDGE_OK;
  kdg_free_items(&k->unfilled);
  for (const struct item *saved = k->saved_items.at; saved < k->saved_items.at + k->saved_items.count; saved++)
    if (!is_saved_file(k, saved) && !kdg_add(&k->unfilled, saved->name)) return kdg_fail_errno(k, "list the saved regions");
  k->restored_id = k->saved_info.id;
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

static void note_filled(kedge_t *k) {
  k->unjudged = k->resharded, k->restored_after = k->calls;
  for (struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    char array[MAX_NAME + 1];
    kdg_array_name(r, array);
    r->filled = hash_of_place(r);
    kdg_remove(&k->unfilled, r->name);
    if (k->saved_ranks) kdg_remove(&k->unfilled, array);
  }
}

/* A checkpoint without a saved region would in time push out the last that has it. After a restore on
 * another layout, a rank answers only for what it protects. The leader sees that some rank has the rest. */
int kdg_check_filled(kedge_t *k) {
  struct list names = {0};
  for (size_t i = 0; !k->resharded && i < k->unfilled.count; i++) kdg_list(&names, k->unfilled.at[i].name);
  for (size_t i = 0; k->resharded && k->unfilled.count && i < k->regions.count; i++) {
    char array[MAX_NAME + 1];
    kdg_array_name(&k->regions.at[i], array);
    if (kdg_find(&k->unfilled, k->regions.at[i].name) || (k->saved_ranks && kdg_find(&k->unfilled, array))) kdg_list(&names, k->regions.at[i].name);
  }
  if (!names.count) return KEDGE_OK;
  const char *way_on = kdg_is_saving(k) ? "load each field, or drop it with kedge_drop" : "protect each region before kedge_restore, or drop it with kedge_unprotect";
  return kdg_fail(k, KEDGE_EUNSAFE, "rank %d has not restored %s, which checkpoint %lld holds; %s, or if you mean it, set KEDGE_REPLACE=%lld",
                  k->rank, names.text, (long long)k->restored_id, way_on, (long long)k->restored_id);
}

/* Returns the name of a block that was protected, or moved, only after a restore on another layout. The leader goes
 * by the next checkpoint's blocks to see that every saved cell was taken, and such a block would mislead it. */
const char *kdg_late_block(const kedge_t *k) {
  if (!k->unjudged || k->saved_seq > k->restored_after) return NULL;
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    char array[MAX_NAME + 1];
    kdg_array_name(r, array);
    bool new_array = k->saved_ranks && k->saved.table && !kdg_find(&k->saved_items, array);
    if (kdg_value(r->text, "global=").bytes && r->filled != hash_of_place(r) && !new_array) return r->name;
  }
  return NULL;
}

/* Enough to make the round trip cheap. */
#define STRIDE (8 * (uint64_t)CHUNK)

/* In place of an offset, for a rank that needs all of its shard at once. */
#define WHOLE_SHARD UINT64_MAX

static bool is_window(const struct fetched *s) { return s->reply.arg[3]; }

/* Gets the bytes from `at` on, or some of them. At the shard's end, it waits until all of that has been verified. */
static int fetch(kedge_t *k, struct fetched *s, uint64_t at) {
  uint64_t all = k->saved.table->bytes;
  kdg_close(&s->fd);
  s->reply = (struct message){.kind = FETCH, .arg = {all}};
  if (at != WHOLE_SHARD) s->reply.arg[0] = kdg_min(at + STRIDE, all), s->reply.arg[1] = 1 + at;
  int code = kdg_ask(k, &s->reply, &s->fd, NEVER);
  if ((s->ended = code != KEDGE_OK)) return s->verified = 0, code;
  s->from = is_window(s) ? s->reply.arg[3] - 1 : 0, s->verified = s->reply.arg[2];
  if (is_window(s) && at < all) s->window = s->reply.arg[0];
  if (!is_window(s) && s->reply.arg[1] < all) return kdg_fail(k, KEDGE_ESYSTEM, "the agent fetched too few bytes; use one version of Kedge for both");
  return KEDGE_OK;
}

/* The files come first, so that one that cannot be written leaves the regions as they were. */
int kdg_load_files(kedge_t *k, struct fetched *s) {
  bool any = false;
  for (size_t i = 0; i < k->saved.table->entries; i++) any |= k->saved.entries[i].is_file;
  if (!any || s->has_files) return KEDGE_OK;
  int code = fetch(k, s, WHOLE_SHARD);
  if (code) return code;
  s->has_files = true;
  kdg_lock(k);
  struct mapping *buffer = kdg_map(k, &s->reply, s->fd);
  code = buffer ? kdg_restore_files(k, buffer) : kdg_fail_errno(k, "map the restored shard");
  kdg_unlock(k);
  return code;
}

static int unpack_region(kedge_t *k, struct fetched *s, const struct strided *r, uint64_t offset) {
  int code = KEDGE_OK;
  for (uint64_t at = offset, end = offset + r->bytes; !code && at < end;) {
    if ((at < s->from || at >= s->verified) && (code = fetch(k, s, at))) break;
    uint64_t bytes = kdg_min(end, s->verified) - at, place = at % s->reply.arg[1];
    kdg_lock(k);
    struct mapping *buffer = kdg_map(k, &s->reply, s->fd);
    if (buffer) {
      k->torn = true;
      kdg_populate(buffer, place, bytes);
      kdg_scatter(VALUES, r, at - offset, bytes, buffer->base + place);
      kdg_scatter(ZEROS, r, at - offset, bytes, buffer->base + place);
    } else {
      code = kdg_fail_errno(k, "map the restored shard");
    }
    kdg_unlock(k);
    at += bytes;
  }
  return code;
}

/* Fills the regions from the shard that this rank saved, in the order in which the bytes arrive. */
static int take_own_shard(kedge_t *k, struct fetched *s) {
  int code = match_regions(k);
  if (!code) code = kdg_load_files(k, s);
  for (const struct item *saved = k->saved_items.at; !code && saved < k->saved_items.at + k->saved_items.count; saved++) {
    const struct item *region = kdg_find(&k->regions, saved->name);
    struct strided memory;
    if (!region || region->pass) continue;
    kdg_one_run(&memory, region);
    code = unpack_region(k, s, &memory, saved->offset);
  }
  return code || (s->fd >= 0 && !is_window(s) && s->verified == k->saved.table->bytes) ? code : fetch(k, s, k->saved.table->bytes);
}

/* The field has its saved, verified bytes when this succeeds. */
int kdg_load_field(kedge_t *k, struct fetched *s, struct item *field, const struct strided *memory) {
  field->uncovered = 0;
  if (s->moved || (s->moved = kdg_must_reshard_field(k, field))) return kdg_reshard_field(k, field, memory, &s->ended);
  const struct item *saved = kdg_find(&k->saved_items, field->name);
  if (!saved || is_saved_file(k, saved))
    return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has no field \"%s\" for rank %d; load a new field only if the checkpoint has it", field->name, k->rank);
  int code = kdg_check_meaning(k, field, saved);
  return code ? code : unpack_region(k, s, memory, saved->offset);
}

/* If this succeeds, the rank is in a round that end_restore must end. */
static int begin_restore(kedge_t *k, struct fetched *s) {
  *s = (struct fetched){.fd = -1};
  int code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  k->told_sizes = 0;
  if (!code && !k->probed) code = probe(k, NULL);
  if (code) return code;
  k->probed = false;
  kdg_remove_folder(&k->reading);
  for (size_t i = 0; i < k->regions.count; i++) k->regions.at[i].uncovered = 0;
  return KEDGE_OK;
}

/* Fills the protected regions, and waits for the verdict of all ranks. */
static int end_restore(kedge_t *k, struct fetched *s, kedge_info_t *info, int failure) {
  if (!failure) failure = kdg_fit_outputs(k, true);
  if (!failure) failure = kdg_check_regions(k, true);
  if (!failure) failure = s->moved || kdg_must_reshard(k) ? kdg_reshard(k, &s->ended) : take_own_shard(k, s);
  kdg_close(&s->fd);
  kdg_lock(k);
  if (s->window) kdg_unmap(k, s->window);
  kdg_unlock(k);
  kdg_fit_outputs(k, false); /* a failure stops the next checkpoint */
  if (s->ended) return failure;
  /* So that all ranks fail together. No file is changed until the leader has answered that this run is current. */
  if (!failure) failure = kdg_rewind_outputs(k, true);
  if (!failure) failure = note_unfilled(k, s);
  int arrays = -1;
  if (!failure) failure = kdg_list_arrays(k, &arrays);
  struct message done = {.kind = RESTORED, .code = failure};
  char own_error[sizeof k->error];
  strcpy(own_error, k->error);
  if (failure) strcpy(done.text, own_error);
  int code = kdg_tell(k, &done, &arrays, !failure);
  kdg_close(&arrays);
  /* Other ranks need not come to the retry of a restore that succeeded for them. */
  if (!code) code = kdg_await(k, &done, NULL, k->uncut ? kdg_after(k->required_timeout) : NEVER);
  if (code == KEDGE_ETIMEOUT && k->uncut) kdg_fail(k, code, "the last restore could not cut rank %d's outputs back, and not every rank has tried again; run the job again", k->rank);
  if (failure) code = kdg_fail(k, failure, "%s", own_error);
  if (code) return kdg_remove_folder(&k->reading), code;
  k->resharded = done.arg[0], k->dropped = done.arg[1];
  note_filled(k);
  code = kdg_rewind_outputs(k, false);
  if ((k->uncut = code != KEDGE_OK)) return code;
  kdg_note_uncovered(k);
  if (info) *info = k->saved_info;
  return KEDGE_OK;
}

static int note_restore(kedge_t *k, int code) {
  if (code >= 0) kdg_trust_outputs(k);
  if (code == KEDGE_ELOST) kdg_free_table(&k->saved); /* so that kedge_saved_size speaks of the next choice */
  return note_start(k, code, code >= 0);
}

int kdg_begin_load(kedge_t *k, struct fetched *s) {
  int code = begin_restore(k, s);
  return code ? note_restore(k, code) : KEDGE_OK;
}

int kdg_end_load(kedge_t *k, struct fetched *s, kedge_info_t *info, int failure) {
  if (!failure) failure = kdg_check_heap(k, false);
  if (!failure) failure = kdg_check_frames(k, __builtin_frame_address(0));
  return note_restore(k, end_restore(k, s, info, failure));
}

static int restore(kedge_t *k, kedge_info_t *info, const void *call) {
  /* First, since the probe's allocations may take a region that was freed. */
  int unfit = kdg_check_heap(k, false);
  if (!unfit) unfit = kdg_check_frames(k, call);
  if (!unfit) unfit = kdg_check_no_fields(k);
  char why[sizeof k->error];
  strcpy(why, k->error);
  uint64_t told = k->told_sizes;
  struct fetched fetched;
  int code = begin_restore(k, &fetched);
  if (!code && !unfit && told && told != hash_of_sizes(k)) {
    unfit = KEDGE_EMISMATCH;
    snprintf(why, sizeof why, "rank %d was told the sizes in an older checkpoint, since its latest was not saved yet; call kedge_probe before kedge_saved_size", k->rank);
  }
  if (code == KEDGE_NONE && unfit) code = kdg_fail(k, unfit, "%s", why);
  return code ? code : end_restore(k, &fetched, info, unfit ? kdg_fail(k, unfit, "%s", why) : KEDGE_OK);
}

/* It has a frame of its own, for kdg_check_frames. */
__attribute__((noinline)) int kedge_restore(kedge_t *k, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (!code) code = kdg_check_no_loop(k, "kedge_restore");
  return code ? code : note_restore(k, restore(k, info, __builtin_frame_address(0)));
}
