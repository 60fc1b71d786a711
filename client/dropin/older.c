/* Restarting from a checkpoint other than the newest. Rank 0 speaks to the agent for all, except in a wait. */
#include <poll.h>
#include <stdlib.h>
#include <string.h>

#include "dropin.h"
#include "history.h"

enum { ROLLBACK_WAIT_MS = 600 * 1000 };

static int past_durable;

bool older_read_settings(void) {
  past_durable = false;
  return settings_flag("KEDGE_PAST_DURABLE", &past_durable);
}

/* -1 if the checkpoint will not do. */
static int64_t step_of(const kedge_kept_t *kept, struct wish wish) {
  if (!wish.label) return kept->passed_over ? -1 : kept->step;
  size_t length = strlen(wish.label);
  return !strncmp(kept->label, wish.label, length) && (!kept->label[length] || !strcmp(kept->label + length, NOT_HELD)) ? kept->step : -1;
}

static bool search(struct wish wish, struct older *found) {
  kedge_kept_t *kept;
  int64_t *versions = NULL;
  size_t count;
  bool ok = dropin_ok(wish.by_version ? kedge_list_versions(dropin.kedge, wish.label, &kept, &versions, &count)
                                      : kedge_list_kept(dropin.kedge, &kept, &count));
  const kedge_kept_t *durable = NULL;
  int64_t reached = -1; /* by the checkpoints that the job goes on from */
  for (size_t i = count; i-- > 0 && !found->id;) {
    if (kept[i].durable && !kept[i].passed_over && !durable) durable = &kept[i];
    int64_t step = versions ? versions[i] : step_of(&kept[i], wish);
    if (!kept[i].passed_over && reached < 0) reached = versions ? step : kept[i].step;
    if (step < 0 || step < wish.min_step || step > wish.max_step) continue;
    if (kept[i].passed_over && step <= reached) {
      dropin_tell("checkpoint %lld is not offered, since the job went back from it and has come as far again; `kedge rollback %lld` takes it",
                  (long long)kept[i].id, (long long)kept[i].id);
      continue;
    }
    /* Steps and labels decide and not IDs, since an earlier rollback lists one checkpoint twice. */
    *found = (struct older){kept[i].id, step, durable && (durable->step != kept[i].step || strcmp(durable->label, kept[i].label))};
  }
  free(kept), free(versions);
  return ok;
}

bool older_wait_durable(int64_t id) {
  /* Every rank asks, since a program may finalize after MPI has. They spread their requests. */
  poll(NULL, 0, dropin.rank);
  for (;; poll(NULL, 0, 100 + 4 * dropin.rank)) {
    kedge_kept_t *kept;
    size_t count;
    if (!dropin_ok(kedge_list_kept(dropin.kedge, &kept, &count))) return false;
    bool listed = false, durable = false;
    for (size_t i = 0; i < count; i++)
      if (kept[i].id >= id) listed = true, durable |= kept[i].durable;
    free(kept);
    if (durable || !listed) return durable || dropin_tell("checkpoint %lld was lost before it was durable", (long long)id);
  }
}

bool older_find(struct wish wish, struct older *found) {
  *found = (struct older){0};
  if (!dropin_everywhere(dropin.rank != 0 || search(wish, found))) return false;
  if (dropin.comm != MPI_COMM_NULL) MPI_Bcast(found, sizeof *found, MPI_BYTE, 0, dropin.comm);
  return true;
}

bool older_may_stand_in(const struct older *older) {
  return !older->behind_durable || past_durable ||
         dropin_tell(
             "the checkpoint before it, %lld, is older than the newest durable one, and the fault may pass. "
             "Run the job again, or go back with `kedge rollback %lld`. With KEDGE_PAST_DURABLE=1 the job does so by itself",
             (long long)older->id, (long long)older->id);
}

static bool roll_back(const struct older *older) {
  if (!dropin_ok(kedge_roll_back(dropin.kedge, older->id))) return false;
  dropin_tell("went back to checkpoint %lld, and pinned the newer ones; see `kedge list` and `kedge unpin`", (long long)older->id);
  return true;
}

static int find_newest_id(int64_t *id) {
  kedge_kept_t *kept;
  size_t count;
  int code = kedge_list_kept(dropin.kedge, &kept, &count);
  *id = count ? kept[count - 1].id : 0;
  free(kept);
  return code;
}

/* A rollback commits a checkpoint. The processes spread their requests. */
static bool await_rollback(int64_t newest_before) {
  int64_t newest = 0;
  for (int waited = 0, pause = 100 + kedge_run_size(dropin.kedge); newest <= newest_before; waited += pause) {
    if (waited > ROLLBACK_WAIT_MS) return dropin_fail("the first process has not taken the job back; run it again");
    poll(NULL, 0, pause);
    int code = find_newest_id(&newest);
    if (code != KEDGE_OK) return code == KEDGE_EREPLACED || dropin_ok(code);
  }
  return true;
}

/* Without MPI, a restore of nothing is the only barrier. Its verdict may come too late for a process whose run has just been ended. */
static bool go_back_without_mpi(const struct older *older) {
  int64_t newest;
  if (!dropin_ok(find_newest_id(&newest))) return false;
  int code = kedge_reread(dropin.kedge, &(kedge_info_t){0});
  if (kedge_run_rank(dropin.kedge) == 0) return dropin_ok(code) && roll_back(older) && dropin_reopen();
  return (code == KEDGE_EREPLACED || dropin_ok(code)) && await_rollback(newest) && dropin_reopen();
}

bool older_go_back(const struct older *older) {
  if (dropin.comm == MPI_COMM_NULL) return go_back_without_mpi(older);
  /* The rollback ends the run, so no rank may still be in a call. */
  MPI_Barrier(dropin.comm);
  bool ok = dropin_everywhere(dropin.rank != 0 || roll_back(older));
  /* Even after a failure, which may have come once the run was ended. */
  return dropin_reopen() && ok;
}
