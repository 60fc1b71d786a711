/* The loop of a remembered set-up, and the fields that the program names in it. */
#include "loop.h"

enum { MOST_SET_UPS = 16 };

static int begin_memos(kedge_t *k) {
  if (k->memos) return KEDGE_OK;
  if (!(k->memos = calloc(1, sizeof *k->memos))) return kdg_fail_errno(k, "begin the set-up");
  k->memos->stamps = kdg_read_stamps();
  return KEDGE_OK;
}

/* What the program may know of the job's state, and so what its set-up may depend on besides its key. */
static void describe_state(const kedge_t *k, unsigned flags, char state[REASON_BYTES]) {
  const struct progress *p = k->progress;
  if (flags & KEDGE_ANY_STEP) strcpy(state, "of any step");
  else if (kdg_tally(k).calls) snprintf(state, REASON_BYTES, "of launch %llu", (unsigned long long)k->memos->stamps.launch);
  else if (p->told || p->started) snprintf(state, REASON_BYTES, "of checkpoint %lld", (long long)p->chosen.id);
  else strcpy(state, "unknown");
}

/* An inner set-up with the outer one's key passes for that one's end, and the outer loop's next call for a new set-up.
 * See journal/bugs/nested-same-key-never-ends.md. */
static int check_not_begun_anew(kedge_t *k, const char *key, uint64_t place) {
  struct turns *t = &k->memos->turns;
  if (*k->fields->stray)
    return kdg_fail(k, KEDGE_EINVAL, "field \"%s\" was named outside any loop; name it in a loop, and begin no set-up inside another", k->fields->stray);
  bool repeats = t->in_a_row && k->memos->key == kdg_hash(0, key) && t->calls == kdg_tally(k).calls;
  if (repeats && t->in_a_row == MOST_SET_UPS)
    return kdg_fail(k, KEDGE_EINVAL, "the set-up \"%.200s\" began again, as it does if another with that key is inside it; "
                    "give each set-up a key of its own, and begin none inside another", key);
  *t = (struct turns){.calls = kdg_tally(k).calls, .in_a_row = repeats ? t->in_a_row + 1 : 1, .begun_at = place, .cut_at = repeats ? t->cut_at : 0};
  return KEDGE_OK;
}

/* A call that ends the set-up which it began is a loop's condition. So whatever ended an earlier one of its set-ups was inside that loop. */
static void check_not_cut_short(kedge_t *k, const char *key, uint64_t place) {
  struct turns *t = &k->memos->turns;
  if (k->fields->failure) return; /* the program may end a loop that has failed from anywhere */
  if (place != t->begun_at && k->fields->turn == REMEMBERING) kdg_give_draft_up(k, "a call in another place has ended it, as one that is inside it would");
  if (place != t->begun_at && !t->cut_at) t->cut_at = t->begun_at;
  else if (place == t->begun_at && place == t->cut_at)
    kdg_fail_loop(k, kdg_fail(k, KEDGE_EINVAL, "the set-up \"%.200s\" had another with that key inside it, which was skipped; "
                              "give each set-up a key of its own, and begin none inside another", key));
}

static int begin_set_up(kedge_t *k, const char *key, unsigned flags) {
  struct memos *m = k->memos;
  char state[REASON_BYTES];
  *m->note = 0, m->key = kdg_hash(0, key), k->fields->cancelled = false;
  describe_state(k, flags, state);
  bool wanted = m->stamps.launch && m->begun < MOST_SET_UPS;
  const char *why_not = m->stamps.launch ? "a run can have 16 at most" : "that needs `kedge run`";
  char *purpose = wanted ? kdg_purpose(k, key, state, &why_not) : NULL;
  int code = wanted ? kdg_recall(k, purpose) : KEDGE_NONE;
  if (code == KEDGE_NONE) {
    m->computed = true, m->maker = m->stamps.launch;
    if ((m->barred = !purpose)) snprintf(m->note, sizeof m->note, "the set-up is not remembered: %s", why_not);
    kdg_begin_draft(k, purpose);
  }
  free(purpose);
  if (code < 0) return k->broken = code; /* the ranks are no longer in step */
  m->begun++;
  k->fields->turn = code ? REMEMBERING : RECALLING;
  return KEDGE_OK;
}

int kdg_end_set_up(kedge_t *k) {
  struct fields *f = k->fields;
  if (f->turn == REMEMBERING) kdg_end_draft(k, !f->failure);
  kdg_note_set_up(f->turn == RECALLING ? "recalled" : k->memos->barred ? "barred" : "computed", k->memos->note);
  kdg_end_recall(k);
  int code = f->failure ? kdg_fail_loop(k, KEDGE_OK) : kdg_fail(k, KEDGE_OK, "%s", k->memos->note);
  f->turn = NO_TURN, f->failure = KEDGE_OK;
  return code;
}

/* Fails the call and the outer loop, which only a call with its own key ends. */
static int refuse_inner_set_up(kedge_t *k, const char *key) {
  char why[KEDGE_ERROR_BYTES];
  snprintf(why, sizeof why, "the set-up \"%.200s\" began before the loop of another had ended; let each loop of kedge_setting_up finish, with one key", key);
  kdg_fail_loop(k, kdg_fail(k, KEDGE_EINVAL, "%s", why));
  return kdg_fail(k, KEDGE_EINVAL, "%s", why);
}

int(kedge_setting_up)(kedge_t *k, const char *key, unsigned flags, int *result) { return kedge_setting_up_at(k, key, flags, result, "", 0); }

int kedge_setting_up_at(kedge_t *k, const char *key, unsigned flags, int *result, const char *file, int line) {
  uint64_t place = kdg_hash(0, file) + ((uint64_t)line << 48) + (uintptr_t)result; /* Fortran has only the last */
  int code = kdg_have_fields(k);
  bool ending = !code && kdg_is_setting_up(k);
  if (!key) key = "";
  bool own = ending && (k->fields->cancelled || k->memos->key == kdg_hash(0, key));
  if (own) check_not_cut_short(k, key, place);
  if (ending) code = own ? kdg_end_set_up(k) : refuse_inner_set_up(k, key);
  if (!code && !ending) code = kdg_check_no_loop(k, "kedge_setting_up");
  if (!code && (flags & ~(unsigned)KEDGE_ANY_STEP)) code = kdg_fail(k, KEDGE_EINVAL, "flags %#x are unknown; use KEDGE_ANY_STEP or 0", flags);
  if (!code && !ending) code = begin_memos(k);
  if (!code && !ending) code = check_not_begun_anew(k, key, place);
  if (!code && !ending) code = begin_set_up(k, key, flags);
  bool looping = !code && !ending;
  if (result) *result = looping ? KEDGE_EINVAL : code; /* for a program that leaves the loop */
  return looping;
}

const struct items *kdg_recalled(const kedge_t *k) { return k && k->fields && k->fields->turn == RECALLING ? &k->memos->list : NULL; }

int kdg_find_recalled(kedge_t *k, const char *name, const struct item **field) {
  if ((*field = kdg_find(&k->memos->list, name))) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EMISMATCH, "rank %d remembered no field \"%.255s\" of its set-up; name the same fields whether it is computed or recalled", k->rank, name);
}

static int recall_field(kedge_t *k, const char *name, const struct description *d, const struct strided *memory) {
  const struct item *found;
  int code = kdg_find_recalled(k, name, &found);
  if (code) return code;
  struct item own = {.name = (char *)name, .text = d->length ? (char *)d->text : NULL, .bytes = memory->bytes};
  if (kdg_check_meaning(k, &own, found))
    return kdg_fail(k, KEDGE_EMISMATCH, "field \"%s\" of rank %d has another type or shape than it was remembered with; "
                    "remember its sizes too, and put all that the set-up depends on in its key", name, k->rank);
  kdg_scatter(VALUES, memory, 0, memory->bytes, k->memos->recalled.base + found->offset);
  kdg_scatter(ZEROS, memory, 0, memory->bytes, k->memos->recalled.base + found->offset);
  return KEDGE_OK;
}

int kdg_set_up_field(kedge_t *k, const char *name, const struct description *d, const struct strided *memory) {
  if (k->fields->turn == RECALLING) return recall_field(k, name, d, memory);
  if (!kdg_is_name(name, MAX_NAME)) return kdg_fail(k, KEDGE_EINVAL, "a field's name must be 1 to %d bytes of UTF-8, without control characters", MAX_NAME);
  if (kdg_find(&k->memos->list, name)) return kdg_fail(k, KEDGE_EINVAL, "field \"%s\" is named twice; give each array a name of its own", name);
  if (!kdg_add(&k->memos->list, name)) return kdg_fail_errno(k, "list the field");
  kdg_draft_field(k, name, d->text, memory);
  return KEDGE_OK;
}
