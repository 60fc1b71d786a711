/* Probing for a checkpoint, and restoring from it. */
#include "private.h"
#include "../history.h"

static int ask_for_arrays(kedge_t *k) {
  int fd = -1, code = kdg_ask(k, &(struct message){.kind = ARRAYS}, &fd, NEVER);
  if (!code) code = kdg_read_saved_arrays(k, fd);
  if (code) kdg_forget_saved(k);
  kdg_close(&fd);
  return code;
}

static int probe(kedge_t *k, kedge_info_t *info) {
  int fd = -1;
  kdg_finish_patiently(k);
  kdg_settle_outputs(k);
  kdg_forget_saved(k);
  kdg_set_probed(k, false), k->progress->told_sizes = 0;
  k->progress->told |= !k->progress->untold;
  struct message m = {.kind = PROBE, .arg = {kdg_region_bytes(k), k->progress->untold}};
  int code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  if (!code) code = kdg_ask(k, &m, &fd, NEVER);
  bool answered = m.kind == REPLY && m.code == code && code <= KEDGE_OK;
  k->progress->chosen = answered ? (kedge_info_t){(int64_t)m.arg[0], (int64_t)m.arg[1]} : (kedge_info_t){0};
  if (code == KEDGE_NONE && fd >= 0) { /* the buffer of the first snapshot */
    kdg_lock(k);
    kdg_map(k, &m, fd);
    kdg_unlock(k);
  }
  if (!code) code = kdg_read_saved(k, &m, fd);
  kdg_close(&fd);
  if (!code && m.arg[3]) code = ask_for_arrays(k);
  int unclaimed = code == KEDGE_NONE ? kdg_claim_outputs(k) : KEDGE_OK; /* the program begins them anew */
  if (code == KEDGE_NONE && !unclaimed) unclaimed = kdg_check_seeds(k);
  if (unclaimed) return unclaimed;
  if (code) return code;
  kdg_set_probed(k, true), k->progress->saved_after = kdg_tally(k).calls;
  if (info) *info = kdg_saved(k)->info;
  return kdg_fail(k, KEDGE_OK, "%s", m.text); /* what was passed over, if anything */
}

/* A program that overlooks a failed restore begins again at its first step, and
 * its checkpoints would push the real ones out. kedge_checkpoint refuses them. */
static int note_start(kedge_t *k, int code, bool has_state) {
  if (code < 0 || (has_state && code != KEDGE_NONE)) kdg_count_restore(k);
  if (k->progress->torn) k->progress->started = k->progress->torn = false; /* the regions no longer hold the run's state either */
  if (has_state) k->progress->started = true, k->progress->unrestored = false;
  else if (code < 0) k->progress->unrestored = !k->progress->started;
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

/* A probe waits for the other ranks to make this one's latest call, and they may be waiting for this one. */
static bool may_probe(kedge_t *k) {
  if (k->size == 1) return true;
  kdg_finish_patiently(k);
  for (int64_t deadline = kdg_after(5 * SECOND); kdg_now() < deadline; usleep(1000)) {
    kdg_read_status(k);
    if (kdg_max(kdg_tally(k).saved_seq, kdg_tally(k).skipped_seq) >= kdg_tally(k).calls) return true;
  }
  return false;
}

/* A load that had failed before it began has no entries, and its failure says why. */
static int check_entries(kedge_t *k) {
  int code = kdg_usable(k);
  return code || !kdg_is_loading(k) || kdg_saved(k)->view.table ? code : kdg_fail_loop(k, KEDGE_OK);
}

/* A checkpoint call may have made another the newest. */
static int have_entries(kedge_t *k) {
  int code = check_entries(k);
  if (code || (kdg_saved(k)->view.table && (k->progress->saved_after == kdg_tally(k).calls || k->progress->told_sizes))) return code;
  if (!kdg_saved(k)->view.table || may_probe(k)) return kedge_probe(k, NULL);
  k->progress->told_sizes = kdg_hash_of_sizes(k);
  return KEDGE_OK;
}

int kedge_saved_size(kedge_t *k, const char *name, size_t *bytes) {
  int code = kdg_recalled(k) ? kdg_usable(k) : have_entries(k);
  if (code) return code;
  if (!name || !bytes) return kdg_fail(k, KEDGE_EINVAL, "kedge_saved_size needs a name, and somewhere to put the size");
  const struct item *e = kdg_find_saved(k, name);
  if (kdg_recalled(k) && (code = kdg_find_recalled(k, name, &e))) return code;
  if (!e) return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint holds nothing named \"%s\" for rank %d; kedge_saved_entry lists what it has", name, k->rank);
  if (kdg_value(e->text, "divided=").bytes)
    return kdg_fail(k, KEDGE_EMISMATCH, "\"%s\" was saved in blocks on %llu ranks, so it has no size for rank %d; keep its global shape in a region "
                    "that is the same on every rank, and restore that first", name, (unsigned long long)(kdg_saved(k)->ranks ? kdg_saved(k)->ranks : (uint64_t)k->size), k->rank);
  *bytes = e->bytes;
  return KEDGE_OK;
}

int kedge_saved_description(kedge_t *k, const char *name, const char **description) {
  int code = check_entries(k);
  if (!code && !kdg_recalled(k) && !(kdg_saved(k)->view.table && k->progress->saved_after == kdg_tally(k).calls)) {
    uint64_t told = k->progress->told_sizes; /* the program has not asked for this probe */
    code = kedge_probe(k, NULL);
    k->progress->told_sizes = told;
  }
  const struct item *saved = code ? NULL : kdg_recalled(k) ? kdg_find(kdg_recalled(k), name) : kdg_find_saved(k, name);
  *description = saved && saved->text ? saved->text : "";
  return code;
}

static int recalled_entry(kedge_t *k, size_t index, const char **name, size_t *bytes, int *is_file) {
  const struct items *all = kdg_recalled(k);
  if (index >= all->count) return kdg_fail(k, KEDGE_NONE, "the set-up has %zu fields on this rank", all->count);
  if (name) *name = all->at[index].name;
  if (bytes) *bytes = all->at[index].bytes;
  if (is_file) *is_file = false;
  return KEDGE_OK;
}

int kedge_saved_entry(kedge_t *k, size_t index, const char **name, size_t *bytes, int *is_file) {
  if (kdg_recalled(k)) return recalled_entry(k, index, name, bytes, is_file);
  int code = have_entries(k);
  if (code) return code;
  if (index >= kdg_saved(k)->view.table->entries) return kdg_fail(k, KEDGE_NONE, "the checkpoint holds %u regions and files for this rank", kdg_saved(k)->view.table->entries);
  const struct entry *e = &kdg_saved(k)->view.entries[index];
  if (name) *name = kdg_saved(k)->view.names + e->name_at;
  if (bytes) *bytes = e->bytes;
  if (is_file) *is_file = e->is_file;
  return KEDGE_OK;
}

/* Enough to make the round trip cheap. */
#define STRIDE (8 * (uint64_t)CHUNK)

/* In place of an offset, for a rank that needs all of its shard at once. */
#define WHOLE_SHARD UINT64_MAX

static bool is_window(const struct fetched *s) { return s->reply.arg[3]; }

/* Gets the bytes from `at` on, or some of them. At the shard's end, it waits until all of that has been verified. */
static int fetch(kedge_t *k, struct fetched *s, uint64_t at) {
  uint64_t all = kdg_saved(k)->view.table->bytes;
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
  for (size_t i = 0; i < kdg_saved(k)->view.table->entries; i++) any |= kdg_saved(k)->view.entries[i].is_file;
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
      k->progress->torn = true;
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
  int code = kdg_match_regions(k);
  if (!code) code = kdg_load_files(k, s);
  for (const struct item *saved = kdg_saved(k)->items.at; !code && saved < kdg_saved(k)->items.at + kdg_saved(k)->items.count; saved++) {
    const struct item *region = kdg_find(kdg_regions(k), saved->name);
    struct strided memory;
    if (!region || region->pass) continue;
    kdg_one_run(&memory, region);
    code = unpack_region(k, s, &memory, saved->offset);
  }
  return code || (s->fd >= 0 && !is_window(s) && s->verified == kdg_saved(k)->view.table->bytes) ? code : fetch(k, s, kdg_saved(k)->view.table->bytes);
}

/* The field has its saved, verified bytes when this succeeds. */
int kdg_load_field(kedge_t *k, struct fetched *s, struct item *field, const struct strided *memory) {
  field->uncovered = 0;
  if (s->moved || (s->moved = kdg_must_reshard_field(k, field))) return kdg_reshard_field(k, field, memory, &s->ended);
  const struct item *saved = kdg_find(&kdg_saved(k)->items, field->name);
  if (!saved || kdg_is_saved_file(k, saved))
    return kdg_fail(k, KEDGE_EMISMATCH, "the checkpoint has no field \"%s\" for rank %d; load a new field only if the checkpoint has it", field->name, k->rank);
  int code = kdg_check_meaning(k, field, saved);
  return code ? code : unpack_region(k, s, memory, saved->offset);
}

/* If this succeeds, the rank is in a round that end_restore must end. */
static int begin_restore(kedge_t *k, struct fetched *s) {
  *s = (struct fetched){.fd = -1};
  int code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  k->progress->told_sizes = 0;
  if (!code && !kdg_is_probed(k) && (code = probe(k, NULL))) s->late = k->progress->chosen.id;
  if (code) return code;
  kdg_set_probed(k, false);
  kdg_drop_restored_files(k);
  for (size_t i = 0; i < kdg_regions(k)->count; i++) kdg_regions(k)->at[i].uncovered = 0;
  return KEDGE_OK;
}

/* A restore fills no field, so the outputs' marks pass for fields while they are to stay as they are. */
static void hide_marks(kedge_t *k, bool hidden) {
  for (struct item *r = kdg_regions(k)->at; r < kdg_regions(k)->at + kdg_regions(k)->count; r++)
    if (kdg_value(r->text, "output=").bytes) r->pass = hidden;
}

/* Fills the protected regions, and waits for the verdict of all ranks. Only a run that goes back to the checkpoint has its outputs cut. */
static int end_restore(kedge_t *k, struct fetched *s, kedge_info_t *info, bool goes_back, int failure) {
  if (!goes_back) hide_marks(k, true);
  else if (!failure) failure = kdg_fit_outputs(k, true);
  if (!failure) failure = kdg_check_regions(k, true);
  if (!failure && k->progress->mixed && kdg_must_reshard(k)) /* cells that it lacks would keep the older one's bytes */
    failure = kdg_fail(k, KEDGE_EUNREACHABLE, "a newer checkpoint with other blocks came back during the restore; launch the job again");
  if (!failure) failure = s->moved || kdg_must_reshard(k) ? kdg_reshard(k, &s->ended) : take_own_shard(k, s);
  kdg_close(&s->fd);
  kdg_lock(k);
  if (s->window) kdg_unmap(k, s->window);
  kdg_unlock(k);
  if (!goes_back) hide_marks(k, false);
  else kdg_fit_outputs(k, false); /* a failure stops the next checkpoint */
  if (s->ended) return kdg_discard_trial(k), failure;
  /* So that all ranks fail together. No file is changed until the leader has answered that this run is current. */
  if (!failure && goes_back) failure = kdg_rewind_outputs(k, true);
  if (!failure && goes_back) failure = kdg_note_unfilled(k, s->anew);
  int lists[] = {-1, -1}, unloaded = -1;
  if (!failure) failure = kdg_list_arrays(k, &lists[0]);
  if (!failure) failure = kdg_list_loaded(k, &lists[1]);
  struct message done = {.kind = RESTORED, .code = failure, .arg = {!goes_back && k->progress->started}};
  char own_error[sizeof k->error];
  strcpy(own_error, k->error);
  if (failure) strcpy(done.text, own_error);
  int code = kdg_tell(k, &done, lists, failure ? 0 : 2);
  kdg_close(&lists[0]), kdg_close(&lists[1]);
  /* Other ranks need not come to the retry of a restore that succeeded for them. */
  if (!code) code = kdg_await(k, &done, &unloaded, k->progress->uncut ? kdg_after(k->required_timeout) : NEVER);
  if (code == KEDGE_ETIMEOUT && k->progress->uncut)
    kdg_fail(k, code, "the last restore could not cut rank %d's outputs back, and not every rank has tried again; run the job again", k->rank);
  if (failure) code = kdg_fail(k, failure, "%s", own_error);
  if (!code) code = kdg_note_filled(k, &done, unloaded);
  kdg_close(&unloaded);
  if (code) return kdg_drop_restored_files(k), kdg_discard_trial(k), code;
  k->progress->unjudged = done.arg[0];
  if (goes_back) {
    k->progress->restored_after = kdg_tally(k).calls;
    code = kdg_rewind_outputs(k, false);
    if ((k->progress->uncut = code != KEDGE_OK)) return code;
  }
  kdg_note_uncovered(k);
  if (info) *info = kdg_saved(k)->info;
  return KEDGE_OK;
}

static int note_read(kedge_t *k, int code) {
  if (code == KEDGE_ELOST) kdg_unmap_saved(k); /* so that kedge_saved_size speaks of the next choice */
  return note_start(k, code, code >= 0);
}

static int note_restore(kedge_t *k, kedge_info_t *info, int code) {
  if (code >= 0) kdg_trust_outputs(k);
  if (code == KEDGE_OK) kdg_audit_restore(k, info);
  return note_read(k, code);
}

int kdg_begin_load(kedge_t *k, struct fetched *s) {
  int code = begin_restore(k, s);
  return code ? note_restore(k, NULL, code) : KEDGE_OK;
}

int kdg_end_load(kedge_t *k, struct fetched *s, kedge_info_t *info, int failure) {
  if (!failure) failure = kdg_check_heap(k, false);
  if (!failure) failure = kdg_check_frames(k, __builtin_frame_address(0));
  return note_restore(k, info, end_restore(k, s, info, true, failure));
}

static int restore(kedge_t *k, kedge_info_t *info, bool goes_back, const void *call) {
  /* First, since the probe's allocations may take a region that was freed. */
  int unfit = kdg_check_heap(k, false);
  if (!unfit) unfit = kdg_check_frames(k, call);
  if (!unfit) unfit = kdg_check_no_fields(k);
  char why[sizeof k->error];
  strcpy(why, k->error);
  uint64_t told = k->progress->told_sizes;
  struct fetched fetched;
  int code = begin_restore(k, &fetched);
  if (!code && !unfit && told && told != kdg_hash_of_sizes(k)) {
    unfit = KEDGE_EMISMATCH;
    snprintf(why, sizeof why, "rank %d was told the sizes in an older checkpoint, since its latest was not saved yet; call kedge_probe before kedge_saved_size", k->rank);
  }
  if (code == KEDGE_NONE && unfit) code = kdg_fail(k, unfit, "%s", why);
  return code ? code : end_restore(k, &fetched, info, goes_back, unfit ? kdg_fail(k, unfit, "%s", why) : KEDGE_OK);
}

/* It has a frame of its own, for kdg_check_frames. */
__attribute__((noinline)) int kedge_restore(kedge_t *k, kedge_info_t *info) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_usable(k);
  if (!code) code = kdg_check_no_loop(k, "kedge_restore");
  if (code) return code;
  struct progress *progress = k->progress;
  progress->untold = !progress->told && !progress->started;
  while ((code = restore(k, info, true, __builtin_frame_address(0))) == OVERTAKEN) {
    progress->mixed |= progress->torn;
    note_start(k, code, false);
  }
  progress->told = true, progress->untold = progress->mixed = false;
  return note_restore(k, info, code);
}

__attribute__((noinline)) int kedge_reread(kedge_t *k, kedge_info_t *info) {
  int code = kdg_usable(k);
  return code ? code : note_read(k, restore(k, info, false, __builtin_frame_address(0)));
}
