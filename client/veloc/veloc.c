#include "veloc.h"

#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <strings.h>

#include "declared.h"
#include "history.h"
#include "lineage.h"
#include "persistent.h"
#include "writer.h"
#include "base/sparse.h"

static struct {
  bool sync;
  /* Copy-on-write loses a snapshot whose memory is freed, and VeloC lets a program free it at once. */
  enum capture capture;

  enum { IDLE, CHECKPOINTING, RESTARTING } phase;
  char name[NAME_BYTES]; /* of this phase, or the last one */
  int version;
  bool valid, has_regions, has_file;
  char original[PATH_MAX], routed[VELOC_MAX_NAME]; /* of that file */
  enum origin origin;                              /* of a restart */
  const char *refusal;                             /* of a checkpoint */
  /* The phase's regions. They must be taken at VELOC_Checkpoint_mem, and may be committed only at the vote. */
  struct entries copies;

  /* A checkpoint carries only the saved versions of other names, so it does not make up for one that failed. */
  char pending[NAME_BYTES]; /* the name of the latest checkpoint, until its fate is known */
  struct entries unsaved;   /* names whose latest version is not saved; the id is 1 once a wait has reported it */

  bool under_way;    /* the run has restarted or taken a checkpoint */
  bool has_written;  /* it has taken one */
  bool flush_failed; /* and no wait has reported it */
} state;

static int result(bool ok) { return ok ? VELOC_SUCCESS : VELOC_FAILURE; }

static bool in_phase(unsigned phase, const char *call) {
  static const char *const places[] = {"outside any begin and end", "between VELOC_Checkpoint_begin and its end",
                                       "between VELOC_Restart_begin and its end"};
  return dropin_is_open() && (state.phase == phase || dropin_fail("%s must be called %s", call, places[phase]));
}

static bool valid_name(const char *name, int version) {
  size_t length = name ? strspn(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.") : 0;
  if (length == 0 || length >= NAME_BYTES || name[length])
    return dropin_fail("\"%.200s\" cannot name a checkpoint; use 1 to %d letters, digits, _ and .", name ? name : "",
                       NAME_BYTES - 1);
  return version >= 0 || dropin_fail("the version %d of %s is negative", version, name);
}

static bool listed(int id, int mode, const int *ids, int count) {
  if (mode == VELOC_CKPT_ALL) return true;
  for (int i = 0; i < count; i++)
    if (ids[i] == id) return mode == VELOC_CKPT_SOME;
  return mode == VELOC_CKPT_REST;
}

static bool valid_list(int mode, const int *ids, int count) {
  return mode == VELOC_CKPT_ALL || ((mode == VELOC_CKPT_SOME || mode == VELOC_CKPT_REST) && (count == 0 || (count > 0 && ids))) ||
         dropin_fail("a selection needs a mode of ALL, SOME or REST, and its ids");
}

static const char *current_set(void) { return declared_any(state.name) ? state.name : ""; }

struct selection {
  struct entries *chosen;
  const char *set;
  const int *ids;
  int mode, count;
};

static bool select_region(const struct declared *region, void *selection) {
  const struct selection *s = selection;
  return strcmp(region->set, s->set) || !listed(region->id, s->mode, s->ids, s->count) ||
         entries_add(s->chosen, region_entry(state.name, region->id, region->ptr, region->bytes));
}

static bool select_regions(struct entries *chosen, int mode, const int *ids, int count) {
  return declared_each(select_region, &(struct selection){chosen, current_set(), ids, mode, count});
}

/* Tells Kedge what the first checkpoint probably holds, so that it prepares its buffers. A guess that fails is no error. */
static void announce_regions(void) {
  struct entries all = {0};
  if (select_regions(&all, VELOC_CKPT_ALL, NULL, 0)) entries_protect(&all);
  entries_clear(&all);
}

/* The program may free memory that it has withdrawn. */
static void release_regions(void) {
  if (state.capture == BY_MODE) kedge_before_write(dropin.kedge, NULL);
}

static bool read_settings(unsigned id, const char *config) {
  if (config && *config && !settings_load(config, "VELOC_", true)) return false;
  const char *mode = settings_get("VELOC_MODE");
  state.sync = mode && !strcasecmp(mode, "sync");
  if (mode && !state.sync && strcasecmp(mode, "async")) return dropin_tell("mode is \"%s\"; give sync or async", mode);
  state.capture = getenv("KEDGE_SNAPSHOT") && *getenv("KEDGE_SNAPSHOT") ? BY_MODE : COPY_NOW;
  if (!persistent_open(id) || !older_read_settings()) return false;
  settings_report_unused("VELOC_");
  return true;
}

static bool start(unsigned id, const char *config) {
  memset(&state, 0, sizeof state);
  bool ok = dropin_everywhere(read_settings(id, config)) && dropin_everywhere(saved_open(id)) && dropin_everywhere(persistent_adopt());
  if (!ok) dropin_close(KEDGE_SAVED);
  return ok;
}

int VELOC_Init(MPI_Comm comm, const char *config) { return result(dropin_open(comm) && start(dropin.rank, config)); }

int VELOC_Init_single(unsigned int id, const char *config) { return result(dropin_open(MPI_COMM_NULL) && start(id, config)); }

static struct entry *find_unsaved(const char *name) { return entries_find(&state.unsaved, name); }

static void note_fate(const char *name, bool saved) {
  struct entry *known = find_unsaved(name), entry = {0};
  if (known) *known = state.unsaved.at[--state.unsaved.count];
  if (saved) lineage_note_saved(name), inherited_drop(name);
  strcpy(entry.name, name);
  state.flush_failed |= !saved && !entries_add(&state.unsaved, entry);
}

/* Waits until the latest checkpoint is saved, and its file is at its original path. */
static bool settle(void) {
  bool saved = dropin_wait(KEDGE_SAVED);
  state.flush_failed |= !persistent_settle(saved);
  if (*state.pending) note_fate(state.pending, saved);
  *state.pending = 0;
  return saved;
}

/* Fails for a name that is not saved: once, or with again, whether or not that has been reported. */
static bool wait_for_latest(bool again) {
  bool ok = settle() && !state.flush_failed;
  state.flush_failed = false;
  for (size_t i = 0; i < state.unsaved.count; i++) {
    struct entry *e = &state.unsaved.at[i];
    if (again || !e->id) ok = dropin_tell("the latest version of %s is not saved", e->name);
    e->id = true;
  }
  return ok;
}

int VELOC_Finalize(int drain) {
  if (!dropin_is_open()) return VELOC_FAILURE;
  copies_free(&state.copies);
  declared_clear();
  saved_close();
  inherited_drop(NULL);
  lineage_close();
  bool ok = wait_for_latest(true);
  entries_clear(&state.unsaved);
  return result(dropin_close(drain ? KEDGE_DURABLE : KEDGE_SAVED) && ok);
}

static bool valid_set(const char *set) { return dropin_is_open() && ((set && !*set) || valid_name(set, 0)); }

int VELOC_Region_protect(int id, void *ptr, size_t count, size_t element_bytes, const char *name) {
  if (!valid_set(name)) return VELOC_FAILURE;
  struct declared region = {.set = name, .id = id, .ptr = ptr}, *old = declared_find(name, id);
  if (__builtin_mul_overflow(count, element_bytes, &region.bytes) || region.bytes > PTRDIFF_MAX || (!ptr && region.bytes))
    return result(dropin_fail("region %d, of %zu elements of %zu bytes at %p, is not memory", id, count, element_bytes, ptr));
  if (old && (old->ptr != ptr || old->bytes != region.bytes)) release_regions();
  if (old) old->ptr = ptr, old->bytes = region.bytes;
  if (!old && !declared_add(region)) return VELOC_FAILURE;
  /* Each announcement goes through every region, so thousands are left to the first checkpoint. */
  if (!old && !state.under_way && state.phase == IDLE && declared_count() <= 256) announce_regions();
  return VELOC_SUCCESS;
}

int VELOC_Region_unprotect(int id, const char *name) {
  if (!valid_set(name)) return VELOC_FAILURE;
  release_regions();
  return result(declared_remove(declared_find(name, id)));
}

int VELOC_Region_clear(const char *name) {
  if (!valid_set(name)) return VELOC_FAILURE;
  release_regions();
  while (declared_remove(declared_any(name))) continue;
  return VELOC_SUCCESS;
}

int VELOC_Mem_protect(int id, void *ptr, size_t count, size_t element_bytes) {
  return VELOC_Region_protect(id, ptr, count, element_bytes, "");
}
int VELOC_Mem_unprotect(int id) { return VELOC_Region_unprotect(id, ""); }
int VELOC_Mem_clear(void) { return VELOC_Region_clear(""); }
int VELOC_Cleanup(const char *name) { return result(dropin_is_open() && valid_name(name, 0)); }

static bool route_write(const char *original) {
  if (!original || !*original || strlen(original) >= sizeof state.original)
    return dropin_fail("a file's name must have 1 to %d bytes", PATH_MAX - 1);
  return absolute(original, state.original) && dropin_ok(kedge_write_path(dropin.kedge, file_entry(state.name).name, state.routed, sizeof state.routed));
}

/* A rank has one file in a version, whatever the program calls it. */
static bool route_read(const char *original) {
  char held[PATH_MAX], own[PATH_MAX];
  const char *path = own;
  if (state.origin == PERSISTENT) {
    if (!persistent_file(state.name, state.version, own)) return false;
  } else if (!dropin_ok(kedge_read_path(dropin.kedge, file_entry(state.name).name, held, sizeof held))) {
    return false;
  } else if (!persistent_is_edited(state.name, state.version, saved_token(), original, held, own)) {
    if (persistent_is_disputed()) return false;
    path = held;
  }
  return snprintf(state.routed, sizeof state.routed, "%s", path) < VELOC_MAX_NAME || dropin_fail("%s is too long a path", path);
}

int VELOC_Route_file(const char *original, char *routed) {
  if (!dropin_is_open()) return VELOC_FAILURE;
  if (state.phase == IDLE || !routed)
    return result(dropin_fail("VELOC_Route_file needs a buffer, and must be called between a begin and its end"));
  bool ok = state.phase == CHECKPOINTING ? route_write(original) : route_read(original);
  strcpy(routed, ok ? state.routed : "");
  state.has_file = true;
  state.valid &= ok;
  return result(ok);
}

static void begin(unsigned phase, const char *name, int version) {
  strcpy(state.name, name);
  state.phase = phase;
  state.version = version;
  state.valid = true;
  state.has_regions = state.has_file = false;
}

int VELOC_Checkpoint_begin(const char *name, int version) {
  if (!in_phase(IDLE, __func__) || !valid_name(name, version)) return VELOC_FAILURE;
  if (!saved_carry_others(name, !lineage_has_restarted())) {
    settle();
    strcpy(state.pending, name);
    return result(dropin_skip("the job's other checkpoint names could not be read"));
  }
  state.refusal = lineage_refusal(name, version);
  begin(CHECKPOINTING, name, version);
  return VELOC_SUCCESS;
}

static bool select_some(struct entries *chosen, int mode, const int *ids, int count) {
  return valid_list(mode, ids, count) && select_regions(chosen, mode, ids, count) &&
         (chosen->count > 0 || dropin_fail("the checkpoint %s has no regions; protect some first", state.name));
}

int VELOC_Checkpoint_selective(int mode, int *ids, int id_count) {
  if (!in_phase(CHECKPOINTING, __func__)) return VELOC_FAILURE;
  struct entries chosen = {0};
  state.has_regions = select_some(&chosen, mode, ids, id_count) && copies_reserve(&state.copies, &chosen);
  for (size_t i = 0; state.has_regions && i < chosen.count; i++)
    kdg_stream(state.copies.at[i].ptr, chosen.at[i].ptr, chosen.at[i].bytes);
  entries_clear(&chosen);
  state.valid &= state.has_regions;
  return result(state.has_regions);
}

int VELOC_Checkpoint_mem(void) { return VELOC_Checkpoint_selective(VELOC_CKPT_ALL, NULL, 0); }

static bool end_checkpoint(bool valid, const struct entries *regions, enum capture capture) {
  state.phase = IDLE;
  state.under_way = state.has_written = true;
  settle();
  strcpy(state.pending, state.name);
  uint64_t token = saved_next_token();
  if (state.refusal) return dropin_refuse(state.refusal);
  if (valid && (!state.has_file || saved_claim_side_files(state.name, state.routed))) {
    state.flush_failed |= state.has_file && !persistent_flush(state.name, state.version, token, state.routed, state.original, state.has_regions);
    /* Two versions of a name are never lost unnoticed. */
    bool wait = state.sync || find_unsaved(state.name);
    return saved_commit(state.name, state.version, token, regions, lineage_behind(), capture, wait) && (!state.sync || wait_for_latest(false));
  }
  dropin_fail("version %d of %s is not valid here, so no rank commits it", state.version, state.name);
  return dropin_skip("the program reported that its checkpoint is not valid");
}

int VELOC_Checkpoint_end(int success) {
  if (!in_phase(CHECKPOINTING, __func__)) return VELOC_FAILURE;
  if (!state.has_regions) copies_free(&state.copies);
  return result(end_checkpoint(success && state.valid, &state.copies, state.has_file ? COPY_NOW : COPY_LATER));
}

int VELOC_Checkpoint(const char *name, int version) {
  if (VELOC_Checkpoint_begin(name, version) != VELOC_SUCCESS) return VELOC_FAILURE;
  struct entries all = {0};
  bool ok = select_some(&all, VELOC_CKPT_ALL, NULL, 0);
  if (ok && entries_overlap(&all)) {
    ok = VELOC_Checkpoint_end(VELOC_Checkpoint_mem() == VELOC_SUCCESS) == VELOC_SUCCESS;
  } else {
    copies_free(&state.copies);
    ok = end_checkpoint(ok, &all, state.capture);
  }
  entries_clear(&all);
  return result(ok);
}

int VELOC_Checkpoint_wait(void) { return result(in_phase(IDLE, __func__) && wait_for_latest(false)); }

int VELOC_Checkpoint_finished(void) {
  return result(in_phase(IDLE, __func__) && !persistent_is_busy() && kedge_wait(dropin.kedge, KEDGE_SAVED, 0, NULL) != KEDGE_ETIMEOUT);
}

int VELOC_Restart_test(const char *name, int limit) {
  if (!in_phase(IDLE, __func__) || !valid_name(name, limit)) return VELOC_FAILURE;
  int version = lineage_test(name, limit ? limit : INT_MAX);
  if (!state.under_way) {
    strcpy(state.name, name);
    announce_regions();
  }
  return version < 0 ? VELOC_FAILURE : version;
}

/* Returns the program's memory for a saved region, or NULL. */
static const struct declared *place_of(const struct entry *saved) {
  const struct declared *place = declared_find(current_set(), saved->id);
  if (place && place->bytes >= saved->bytes) return place;
  dropin_fail("%s has %zu bytes in region %d, but %zu are protected; protect at least as many", state.name, saved->bytes,
              saved->id, place ? place->bytes : 0);
  return NULL;
}

/* Restores straight into the program's memory if it may and can, or else into state.copies for it to pick from.
 * An inherited version is older than the checkpoint that carries it, so it says nothing of where the outputs belong. */
static bool restore_regions(struct entries *saved, bool in_place) {
  bool ok = true;
  for (size_t i = 0; in_place && ok && i < saved->count; i++) {
    const struct declared *place = place_of(&saved->at[i]);
    if ((ok = place)) saved->at[i].ptr = place->ptr;
  }
  in_place = in_place && !entries_overlap(saved);
  ok = ok && (in_place || copies_reserve(&state.copies, saved));
  ok = dropin_ok(entries_protect(!ok ? &(struct entries){0} : in_place ? saved : &state.copies)) && ok;
  /* Even after a failure here, since the other ranks wait for this one. */
  return entries_restore(saved_is_inherited() ? dropin_reread : dropin_restore) == KEDGE_OK && ok;
}

/* A program need not restart from each name that it writes. */
static void place_due_files(void) {
  char name[NAME_BYTES];
  int version;
  uint64_t token;
  for (size_t at = 0; saved_next_name(&at, name, &version, &token);) state.flush_failed |= !persistent_resume(name, version, token);
}

static bool begin_restart(const char *name, int version, bool in_place) {
  if (!in_phase(IDLE, "A restart") || !valid_name(name, version)) return false;
  settle();
  copies_free(&state.copies);
  /* The marker of what it restarts from may be newer than the one that it carries. */
  if (state.has_written) saved_close();
  struct entries saved = {0};
  bool ok = (state.origin = lineage_select(name, version, &saved)) != NOWHERE;
  if (ok) {
    begin(RESTARTING, name, version);
    ok = dropin_everywhere(state.origin == KEDGE ? restore_regions(&saved, in_place) : persistent_read(name, version, &state.copies));
    if (!ok) VELOC_Restart_end(false);
    if (ok && state.origin == KEDGE) place_due_files();
  }
  entries_clear(&saved);
  return ok;
}

int VELOC_Restart_begin(const char *name, int version) { return result(begin_restart(name, version, false)); }

int VELOC_Restart(const char *name, int version) {
  return begin_restart(name, version, true) ? VELOC_Restart_end(VELOC_Recover_mem() == VELOC_SUCCESS) : VELOC_FAILURE;
}

/* Only the routed file of a checkpoint goes to `persistent`, so its regions may be what the program now asks for. */
static bool lacks_regions(int mode, const int *ids, int id_count) {
  struct entries wanted = {0};
  bool lacks = state.origin == PERSISTENT && persistent_is_routed(state.name, state.version) &&
               (!select_regions(&wanted, mode, ids, id_count) || wanted.count > 0);
  entries_clear(&wanted);
  if (lacks) dropin_fail("the `persistent` directory has only the file of %s, and no regions; use the job's own store", state.name);
  return lacks;
}

int VELOC_Recover_selective(int mode, int *ids, int id_count) {
  if (!in_phase(RESTARTING, __func__) || !valid_list(mode, ids, id_count)) return VELOC_FAILURE;
  if (lacks_regions(mode, ids, id_count)) return result(state.valid = false);
  for (size_t i = 0; i < state.copies.count; i++) {
    const struct entry *saved = &state.copies.at[i];
    const struct declared *place;
    if (!listed(saved->id, mode, ids, id_count)) continue;
    if (!(place = place_of(saved))) return result(state.valid = false);
    kdg_put_values(place->ptr, saved->ptr, saved->bytes);
    kdg_put_zeros(place->ptr, saved->ptr, saved->bytes);
  }
  state.valid = true;
  return VELOC_SUCCESS;
}

int VELOC_Recover_mem(void) { return VELOC_Recover_selective(VELOC_RECOVER_ALL, NULL, 0); }

int VELOC_Recover_size(int id) {
  if (!in_phase(RESTARTING, __func__)) return VELOC_FAILURE;
  if (state.origin == PERSISTENT && persistent_is_routed(state.name, state.version))
    return result(dropin_fail("the `persistent` directory has only the file of %s, so the size of region %d is not known", state.name, id));
  for (size_t i = 0; i < state.copies.count; i++) {
    size_t bytes = state.copies.at[i].bytes;
    if (state.copies.at[i].id == id)
      return bytes <= INT_MAX
                 ? (int)bytes
                 : result(dropin_fail("region %d has %zu bytes, more than VELOC_Recover_size can return", id, bytes));
  }
  return 0;
}

static bool inherit(void) {
  char path[PATH_MAX];
  return persistent_file(state.name, state.version, path) &&
         inherited_add(state.name, state.version, &state.copies, persistent_is_routed(state.name, state.version) ? path : NULL);
}

int VELOC_Restart_end(int success) {
  if (!in_phase(RESTARTING, __func__)) return VELOC_FAILURE;
  state.phase = IDLE;
  bool ok = success && state.valid;
  if (ok) note_fate(state.name, true); /* the program has given up any later version */
  ok = ok && (state.origin == PERSISTENT ? inherit() : dropin_ok(kedge_restart_outputs(dropin.kedge)));
  copies_free(&state.copies);
  announce_regions();
  state.under_way |= ok;
  return result(lineage_note_restart(state.name, state.version, ok));
}
