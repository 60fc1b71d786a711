/* Restarting from a checkpoint other than the newest. Rank 0 speaks to the agent for all. */
#include <stdlib.h>
#include <string.h>

#include "dropin.h"
#include "history.h"

static int past_durable;

bool older_read_settings(void) {
  past_durable = false;
  return settings_flag("KEDGE_PAST_DURABLE", &past_durable);
}

static bool would_do(const kedge_kept_t *kept, struct wish wish) {
  if (kept->step < wish.min_step || kept->step > wish.max_step) return false;
  if (!wish.label) return !kept->passed_over;
  if (!*kept->label) return wish.or_unlabelled;
  size_t length = strlen(wish.label);
  return !strncmp(kept->label, wish.label, length) && (!kept->label[length] || !strcmp(kept->label + length, NOT_HELD));
}

static bool search(struct wish wish, struct older *found) {
  kedge_kept_t *kept;
  size_t count;
  bool ok = dropin_ok(kedge_list_kept(dropin.kedge, &kept, &count));
  int64_t durable_step = -1;
  for (size_t i = count; i-- > 0 && !found->id;) {
    if (kept[i].durable && !kept[i].passed_over && durable_step < 0) durable_step = kept[i].step;
    /* Steps decide and not IDs, since an earlier rollback lists one checkpoint twice. */
    if (would_do(&kept[i], wish)) *found = (struct older){kept[i].id, kept[i].step, durable_step >= 0 && durable_step != kept[i].step};
  }
  free(kept);
  return ok;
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

bool older_go_back(const struct older *older) {
  if (dropin.comm == MPI_COMM_NULL)
    return dropin_tell("processes without MPI cannot go back together; use `kedge rollback %lld` before the job", (long long)older->id);
  /* The rollback ends the run, so no rank may still be in a call. */
  MPI_Barrier(dropin.comm);
  bool ok = dropin_everywhere(dropin.rank != 0 || dropin_ok(kedge_roll_back(dropin.kedge, older->id)));
  if (ok) dropin_tell("went back to checkpoint %lld, and pinned the newer ones; see `kedge list` and `kedge unpin`", (long long)older->id);
  /* Even after a failure, which may have come once the run was ended. */
  return dropin_reopen() && ok;
}
