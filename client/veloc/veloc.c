#include "veloc.h"

#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <strings.h>

#include "entries.h"
#include "stream.h"

static struct {
  bool sync;
  /* Copy-on-write loses a snapshot whose memory is freed, and VeloC lets a program free it at once. */
  enum capture capture;
  /* What the program has protected. An entry's name is that of its set, and empty for the default set. */
  struct entries declared;

  enum { IDLE, CHECKPOINTING, RESTARTING } phase;
  char name[NAME_BYTES]; /* of this phase, or the last one */
  int version;
  bool valid, has_regions, has_file;
  /* The phase's regions. They must be taken at VELOC_Checkpoint_mem, and may be committed only at the vote. */
  struct entries copies;

  bool under_way; /* the run has restarted or taken a checkpoint */
  char failed_name[NAME_BYTES];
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

static const char *current_set(void) {
  for (size_t i = 0; i < state.declared.count; i++)
    if (!strcmp(state.declared.at[i].name, state.name)) return state.name;
  return "";
}

static struct entry *declared(const char *set, int id) {
  for (size_t i = 0; i < state.declared.count; i++)
    if (state.declared.at[i].id == id && !strcmp(state.declared.at[i].name, set)) return &state.declared.at[i];
  return NULL;
}

static bool select_regions(struct entries *chosen, int mode, const int *ids, int count) {
  const char *set = current_set();
  for (size_t i = 0; i < state.declared.count; i++) {
    const struct entry *e = &state.declared.at[i];
    if (!strcmp(e->name, set) && listed(e->id, mode, ids, count) &&
        !entries_add(chosen, region_entry(state.name, e->id, e->ptr, e->bytes)))
      return false;
  }
  return true;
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

static bool read_settings(const char *config) {
  if (config && *config && !settings_load(config, "VELOC_", true)) return false;
  const char *mode = settings_get("VELOC_MODE");
  state.sync = mode && !strcasecmp(mode, "sync");
  if (mode && !state.sync && strcasecmp(mode, "async")) return dropin_tell("mode is \"%s\"; give sync or async", mode);
  state.capture = getenv("KEDGE_SNAPSHOT") && *getenv("KEDGE_SNAPSHOT") ? BY_MODE : COPY_NOW;
  settings_report_unused("VELOC_");
  return true;
}

static bool start(unsigned id, const char *config) {
  memset(&state, 0, sizeof state);
  if (dropin_everywhere(read_settings(config)) && dropin_everywhere(saved_open(id))) return true;
  dropin_close(KEDGE_SAVED);
  return false;
}

int VELOC_Init(MPI_Comm comm, const char *config) { return result(dropin_open(comm) && start(dropin.rank, config)); }

int VELOC_Init_single(unsigned int id, const char *config) { return result(dropin_open(MPI_COMM_NULL) && start(id, config)); }

int VELOC_Finalize(int drain) {
  if (!dropin_is_open()) return VELOC_FAILURE;
  copies_free(&state.copies);
  entries_clear(&state.declared);
  saved_close();
  return result(dropin_close(drain ? KEDGE_DURABLE : KEDGE_SAVED));
}

static bool valid_set(const char *set) { return dropin_is_open() && ((set && !*set) || valid_name(set, 0)); }

int VELOC_Region_protect(int id, void *ptr, size_t count, size_t element_bytes, const char *name) {
  if (!valid_set(name)) return VELOC_FAILURE;
  struct entry entry = {.ptr = ptr, .id = id}, *old = declared(name, id);
  if (__builtin_mul_overflow(count, element_bytes, &entry.bytes) || entry.bytes > PTRDIFF_MAX || (!ptr && entry.bytes))
    return result(dropin_fail("region %d, of %zu elements of %zu bytes at %p, is not memory", id, count, element_bytes, ptr));
  strcpy(entry.name, name);
  if (old && (old->ptr != ptr || old->bytes != entry.bytes)) release_regions();
  if (old) *old = entry;
  if (!old && !entries_add(&state.declared, entry)) return VELOC_FAILURE;
  /* Each announcement goes through every region, so thousands are left to the first checkpoint. */
  if (!old && !state.under_way && state.phase == IDLE && state.declared.count <= 256) announce_regions();
  return VELOC_SUCCESS;
}

/* Returns how many regions it forgot. */
static size_t forget(const char *set, int mode, int id) {
  size_t kept = 0, before = state.declared.count;
  for (size_t i = 0; i < before; i++)
    if (strcmp(state.declared.at[i].name, set) || !listed(state.declared.at[i].id, mode, &id, 1))
      state.declared.at[kept++] = state.declared.at[i];
  state.declared.count = kept;
  release_regions();
  return before - kept;
}

int VELOC_Region_unprotect(int id, const char *name) { return result(valid_set(name) && forget(name, VELOC_CKPT_SOME, id) > 0); }

int VELOC_Region_clear(const char *name) {
  if (!valid_set(name)) return VELOC_FAILURE;
  forget(name, VELOC_CKPT_ALL, 0);
  return VELOC_SUCCESS;
}

int VELOC_Mem_protect(int id, void *ptr, size_t count, size_t element_bytes) {
  return VELOC_Region_protect(id, ptr, count, element_bytes, "");
}
int VELOC_Mem_unprotect(int id) { return VELOC_Region_unprotect(id, ""); }
int VELOC_Mem_clear(void) { return VELOC_Region_clear(""); }
int VELOC_Cleanup(const char *name) { return result(dropin_is_open() && valid_name(name, 0)); }

int VELOC_Route_file(const char *original, char *routed) {
  (void)original; /* a rank has one file in a version, whatever the program calls it */
  if (!dropin_is_open()) return VELOC_FAILURE;
  if (state.phase == IDLE || !routed)
    return result(dropin_fail("VELOC_Route_file needs a buffer, and must be called between a begin and its end"));
  struct entry file = file_entry(state.name);
  bool ok = dropin_ok(
      (state.phase == CHECKPOINTING ? kedge_write_path : kedge_read_path)(dropin.kedge, file.name, routed, VELOC_MAX_NAME));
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
  if (!saved_carry_others(name)) return result(dropin_skip("the job's other checkpoint names could not be read"));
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
  state.under_way = true;
  if (valid) return saved_commit(state.name, state.version, regions, capture, state.sync);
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

int VELOC_Checkpoint_wait(void) { return result(in_phase(IDLE, __func__) && dropin_wait(KEDGE_SAVED)); }

int VELOC_Checkpoint_finished(void) {
  return result(in_phase(IDLE, __func__) && kedge_wait(dropin.kedge, KEDGE_SAVED, 0, NULL) != KEDGE_ETIMEOUT);
}

/* A failure to restart from a name stands until a restart from that same name succeeds. */
static bool note_restart(const char *name, bool ok) {
  if (!dropin.restart_failed) strcpy(state.failed_name, name);
  if (!strcmp(state.failed_name, name)) dropin.restart_failed = !ok;
  state.under_way |= ok;
  return ok;
}

static bool only_newest(const char *name, int wanted, int newest) {
  dropin_tell("version %d of %s was asked for, but a restart can only have the newest, %d; to go back, use `kedge rollback ID`",
              wanted, name, newest);
  if (!state.under_way) note_restart(name, false);
  return false;
}

int VELOC_Restart_test(const char *name, int limit) {
  if (!in_phase(IDLE, __func__) || !valid_name(name, limit)) return VELOC_FAILURE;
  int version, code = saved_find(name, &version, NULL);
  if (!state.under_way) {
    strcpy(state.name, name);
    announce_regions();
  }
  if (code < 0) note_restart(name, false);
  return code == KEDGE_OK && (limit == 0 || version <= limit || only_newest(name, limit, version)) ? version : VELOC_FAILURE;
}

/* Returns the program's memory for a saved region, or NULL. */
static const struct entry *place_of(const struct entry *saved) {
  const struct entry *place = declared(current_set(), saved->id);
  if (place && place->bytes >= saved->bytes) return place;
  dropin_fail("%s has %zu bytes in region %d, but %zu are protected; protect at least as many", state.name, saved->bytes,
              saved->id, place ? place->bytes : 0);
  return NULL;
}

/* Restores straight into the program's memory if it may and can, or else into state.copies for it to pick from. */
static bool begin_restart(const char *name, int version, bool in_place) {
  if (!in_phase(IDLE, "A restart") || !valid_name(name, version)) return false;
  struct entries saved = {0};
  int newest, code = saved_find(name, &newest, &saved);
  if (code == KEDGE_NONE) return dropin_tell("the job has no checkpoint named %s", name);
  bool ok = code == KEDGE_OK ? version == newest || only_newest(name, version, newest) : note_restart(name, false);
  if (ok) {
    begin(RESTARTING, name, version);
    for (size_t i = 0; in_place && ok && i < saved.count; i++) {
      const struct entry *place = place_of(&saved.at[i]);
      if ((ok = place)) saved.at[i].ptr = place->ptr;
    }
    copies_free(&state.copies);
    in_place = in_place && !entries_overlap(&saved);
    ok = ok && (in_place || copies_reserve(&state.copies, &saved));
    ok = dropin_ok(entries_protect(!ok ? &(struct entries){0} : in_place ? &saved : &state.copies)) && ok;
    /* Even after a failure here, since the other ranks wait for this one. */
    ok = dropin_everywhere(dropin_ok(kedge_restore(dropin.kedge, NULL)) && ok);
    if (!ok) VELOC_Restart_end(false);
  }
  entries_clear(&saved);
  return ok;
}

int VELOC_Restart_begin(const char *name, int version) { return result(begin_restart(name, version, false)); }

int VELOC_Restart(const char *name, int version) {
  return begin_restart(name, version, true) ? VELOC_Restart_end(VELOC_Recover_mem() == VELOC_SUCCESS) : VELOC_FAILURE;
}

int VELOC_Recover_selective(int mode, int *ids, int id_count) {
  if (!in_phase(RESTARTING, __func__) || !valid_list(mode, ids, id_count)) return VELOC_FAILURE;
  for (size_t i = 0; i < state.copies.count; i++) {
    const struct entry *saved = &state.copies.at[i], *place;
    if (!listed(saved->id, mode, ids, id_count)) continue;
    if (!(place = place_of(saved))) return VELOC_FAILURE;
    kdg_stream(place->ptr, saved->ptr, saved->bytes);
  }
  return VELOC_SUCCESS;
}

int VELOC_Recover_mem(void) { return VELOC_Recover_selective(VELOC_RECOVER_ALL, NULL, 0); }

int VELOC_Recover_size(int id) {
  if (!in_phase(RESTARTING, __func__)) return VELOC_FAILURE;
  for (size_t i = 0; i < state.copies.count; i++) {
    size_t bytes = state.copies.at[i].bytes;
    if (state.copies.at[i].id == id)
      return bytes <= INT_MAX
                 ? (int)bytes
                 : result(dropin_fail("region %d has %zu bytes, more than VELOC_Recover_size can return", id, bytes));
  }
  return 0;
}

int VELOC_Restart_end(int success) {
  if (!in_phase(RESTARTING, __func__)) return VELOC_FAILURE;
  state.phase = IDLE;
  copies_free(&state.copies);
  announce_regions();
  return result(note_restart(state.name, success));
}
