/* Which checkpoint a program is offered, and whether the run has continued the job's work. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "dataset.h"

static struct {
  enum {
    NOT_LOADED,
    OFFERED,
    REJECTED, /* the one before is looked for if the program asks again */
    OVER,
    FAILED
  } phase;
  bool publish, asked;
  bool refused; /* a checkpoint has been, so the run has shown that it starts afresh */
  char current[SCR_MAX_FILENAME]; /* SCR_CURRENT */
  bool current_applied;
  struct dataset offered, newest;
  enum condition condition; /* of offered */
  bool declared;            /* the program or its settings say that it reads the own paths */
  bool watched;             /* offered was loaded before the program could open it */
  int64_t number;           /* of the latest dataset */
  uint64_t token;           /* the same */
} restart;

static bool fail(void) {
  restart.phase = FAILED;
  return false;
}

void restart_note_newest(const struct dataset *d) {
  restart.newest = *d;
  restart.newest.keys = restart.newest.files = (struct strings){0};
}

const struct dataset *restart_newest(void) { return &restart.newest; }

bool restart_was_asked(void) { return restart.asked; }

static bool publish_offered(void) {
  bool ok = dataset_publish(&restart.offered);
  restart_note_newest(&restart.offered);
  return ok;
}

static bool load_newest(void) {
  struct dataset *d = &restart.offered;
  int code = dataset_restore(d);
  if (code < 0 || (code == KEDGE_OK && !dataset_inspect(d, &restart.condition))) return fail();
  restart.phase = code == KEDGE_NONE ? OVER : restart.condition == OVERWRITTEN ? REJECTED : OFFERED;
  restart.number = d->number;
  restart_note_newest(d);
  if (restart.phase != OFFERED) return true;
  if (restart.condition == EDITED && !publish_offered()) return fail();
  opened_watch(d);
  return true;
}

/* Only the user vouches for these files. */
static bool offer_own_paths(const char *name) {
  dropin_tell("Kedge has no copy of %s, so the restart reads the files at their own paths", name);
  dataset_clear(&restart.offered);
  snprintf(restart.offered.name, sizeof restart.offered.name, "%s", name);
  restart.offered.where = IN_PLACE;
  restart.condition = INTACT;
  restart.phase = OFFERED;
  return true;
}

static bool load_named(const char *name) {
  if (strcmp(name, restart.newest.name)) {
    struct older older;
    if (!older_find((struct wish){.label = name, .max_step = INT64_MAX}, &older)) return fail();
    if (older.id && !(older_go_back(&older) && load_newest())) return fail();
  } else if (restart.phase == OVER && !load_newest()) {
    return false;
  }
  if (restart.phase == OFFERED && !strcmp(name, restart.offered.name)) return true;
  if (!*restart.newest.name || dropin_may_replace()) return offer_own_paths(name);
  dropin_tell(
      "%s was asked for, but Kedge has no usable checkpoint of that name; `kedge list` shows the others. If you know that "
      "its files are whole at their own paths, set KEDGE_REPLACE=%lld to go on from them",
      name, (long long)dropin.found_id);
  return fail();
}

/* SCR_CURRENT stays set when a job is launched again, so the checkpoints that descend from it say so. */
static bool apply_current(void) {
  if (!*restart.current || restart.current_applied) return true;
  restart.current_applied = true;
  if (strcmp(restart.current, restart.offered.current)) return load_named(restart.current);
  dropin_tell("the job has gone on from SCR_CURRENT=%s, so it restarts from %s; to go back again, use `kedge rollback ID`",
              restart.current, restart.offered.name);
  return true;
}

static bool load_one_before(void) {
  struct older older;
  if (!older_find((struct wish){.max_step = restart.offered.number - 1}, &older)) return fail();
  if (!older.id) dropin_tell("no checkpoint before %s is kept", restart.offered.name);
  return older.id && older_may_stand_in(&older) && older_go_back(&older) ? load_newest() : fail();
}

bool restart_load(void) { return restart.phase == NOT_LOADED ? load_newest() && apply_current() : restart.phase != FAILED; }

static bool load_usable(void) {
  restart_load();
  while (restart.phase == REJECTED) load_one_before();
  return restart.phase != FAILED && (restart.phase != OFFERED || !restart.publish || publish_offered() || fail());
}

bool restart_offer(const struct dataset **offered) {
  restart.asked = true;
  bool ok = load_usable();
  *offered = restart.phase == OFFERED ? &restart.offered : NULL;
  return ok;
}

/* Whether some rank's missed file would be found if the checkpoint were at its own paths. */
static bool own_paths_would_help(const char *missed) {
  char key[KEY_BYTES], own[SCR_MAX_FILENAME];
  bool has_key = *missed && key_of(missed, key), found = has_key && own_path(key, own) && access(own, R_OK) == 0;
  int size;
  MPI_Comm_size(dropin.comm, &size);
  uint64_t hash = has_key ? hash_of(key) : 0, *hashes = calloc(size, sizeof hash);
  if (dropin_everywhere(hashes || dropin_fail("out of memory"))) {
    MPI_Allgather(&hash, 1, MPI_UINT64_T, hashes, 1, MPI_UINT64_T, dropin.comm);
    FOR_EACH_FILE(f, &restart.offered) {
      hash = hash_of(f.key);
      for (int rank = 0; rank < size; rank++) found |= hashes[rank] == hash;
    }
  }
  free(hashes);
  return !dropin_everywhere(!found);
}

bool restart_complete(bool valid, const char *missed) {
  struct dataset *d = &restart.offered;
  if (dropin_everywhere(valid)) {
    restart.phase = OVER;
    return true;
  }
  if (d->where == IN_KEDGE && own_paths_would_help(missed) && publish_offered())
    return dropin_tell(
        "a rank looked for a file that it did not write, so %s is now at its own paths and is offered again. "
        "Set SCR_GLOBAL_RESTART=1 to do so from the start",
        d->name);
  dropin_tell("the program could not read %s", d->name);
  restart.phase = REJECTED;
  if (restart.condition != EDITED || !d->held) return false;
  dropin_tell("mend the files that were changed, or delete them to get Kedge's copies");
  return fail();
}

bool restart_from(const char *name) {
  if (restart.phase == OVER && !strcmp(name, restart.offered.name) && restart.newest.token == restart.offered.token) return true;
  restart.current_applied = true;
  if (restart.phase == NOT_LOADED && !load_newest()) return false;
  /* After this call a program may read the files with no further one. */
  return restart.declared = load_named(name) && restart.phase == OFFERED && (publish_offered() || fail());
}

/* Whether a program that completes no restart has read the checkpoint by itself. One that SCR_Init
 * did not load was named by the user, or was written by the first release, and nobody watched it. */
static bool has_read_own_paths(void) {
  if (restart.declared) return true;
  return restart.condition != ABSENT && (restart.asked || !restart.offered.asked) && (!restart.watched || opened_any());
}

const char *restart_refusal(bool checkpointing) {
  /* Output may come before the restart. */
  if (!checkpointing && !restart.refused && (restart.phase == NOT_LOADED || restart.phase == OFFERED)) return NULL;
  restart_load();
  if (restart.phase == OVER || dropin_may_replace() || (restart.phase == OFFERED && has_read_own_paths())) {
    restart.phase = OVER;
    return NULL;
  }
  restart.refused = true;
  if (restart.phase != OFFERED) return "this run failed to restart";
  return "this run has not restarted (a program that opens its restart files by itself needs SCR_GLOBAL_RESTART=1)";
}

void restart_describe(struct dataset *d) {
  d->number = ++restart.number;
  d->token = ++restart.token;
  d->count = restart.newest.count + 1;
  d->asked = restart.asked;
  strcpy(d->current, restart.current);
}

bool restart_publish_newest(void) {
  /* If the first release's files differ from those at their own paths, nothing says which are newer. */
  if (!restart.newest.held || restart.newest.placed || !restart.newest.token || restart.phase == FAILED || restart.phase == REJECTED)
    return true;
  return dataset_restore(&restart.offered) == KEDGE_OK && dataset_publish(&restart.offered);
}

/* A job that starts at its first step would write over the restart files of the campaign that is there. */
static bool prefix_is_new(void) {
  static const char *const signs[] = {"prefix/.scr/index.scr", "prefix/" PLACED_LIST};
  char path[SCR_MAX_FILENAME];
  for (size_t i = 0; dropin.rank == 0 && i < sizeof signs / sizeof *signs; i++)
    if (own_path(signs[i], path) && access(path, F_OK) == 0)
      return dropin_tell(
          "%s shows that the prefix has checkpoints, but Kedge's store has none. Check the store. To go on from the prefix, "
          "set SCR_CURRENT to the name of a checkpoint there; to start afresh over them, remove that file",
          path);
  return true;
}

bool restart_open(const char *current, bool publish) {
  restart = (__typeof__(restart)){.publish = publish, .declared = publish};
  snprintf(restart.current, sizeof restart.current, "%s", current ? current : "");
  if (!dropin_everywhere(getentropy(&restart.token, sizeof restart.token) == 0 || dropin_fail("get random bytes: %m"))) return false;
  MPI_Bcast(&restart.token, 1, MPI_UINT64_T, 0, dropin.comm);
  kedge_info_t info;
  int code = dataset_probe(&info, &(size_t){0});
  enum placement last;
  if (!dropin_everywhere(code >= 0) || !placed_read(0, &last)) return false;
  if (code == KEDGE_NONE && !current && !dropin_may_replace() && !dropin_everywhere(prefix_is_new())) return false;
  restart.number = info.step;
  /* The program may open its files with no further call, so they must not be half moved. */
  if (publish) return load_usable();
  restart.watched = last != NOT_PLACED && !current && !dropin_may_replace();
  if (last == PLACING) return restart_load();
  if (restart.watched) restart_load(); /* the call that needs the checkpoint reports a failure */
  return true;
}

void restart_close(void) {
  opened_forget();
  dataset_clear(&restart.offered);
}
