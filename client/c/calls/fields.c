/* State by value: the loops of a save and a load, and the fields that the program's routine names in them.
 *
 * A field has an item among the regions, so that it is placed, listed and accounted for as they are.
 * Its memory is read or written only inside the call that names it, or under a guard that this call has set. */
#include "loop.h"

int kdg_have_fields(kedge_t *k) {
  int code = kdg_usable(k);
  if (!code && !k->fields && !(k->fields = calloc(1, sizeof *k->fields))) code = k->broken = kdg_fail_errno(k, "list the fields");
  return code;
}

/* A program that names a field once, as it would protect a region, must not go on to save without it. */
static int check_stray(kedge_t *k) {
  if (!*k->fields->stray) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EINVAL, "field \"%s\" was named outside the loops of kedge_saving and kedge_loading; name it in the routine that both call",
                  k->fields->stray);
}

static void begin_turn(struct fields *f, enum turn turn) { f->turn = turn, f->pass++, f->next = f->copied = 0; }

/* Removes the fields that no run since this one has named. */
static void forget_fields_before(kedge_t *k, uint64_t pass) {
  const struct items *all = kdg_regions(k);
  k->fields->count = 0;
  for (size_t i = all->count; i--;) {
    const struct item *r = &all->at[i];
    k->fields->count += r->pass >= pass;
    if (r->pass && r->pass < pass) kdg_remove_field(k, r);
  }
}

static struct item *find_field(kedge_t *k, const char *name) {
  const struct items *all = kdg_regions(k);
  size_t next = k->fields->next;
  struct item *r = next < all->count && !strcmp(all->at[next].name, name) ? &all->at[next] : kdg_find(all, name);
  if (r) k->fields->next = (size_t)(r - all->at) + 1;
  return r;
}

static int too_many_fields(kedge_t *k) { return kdg_fail(k, KEDGE_EINVAL, "a rank can have %d fields at most; merge some", MAX_ENTRIES); }

/* Brings a field's item up to date. *item is NULL for a new name. */
static int enter_field(kedge_t *k, struct item **item, const char *name, const struct description *d) {
  struct item *r = *item;
  if (r && !r->pass) return kdg_fail(k, KEDGE_EINVAL, "\"%s\" names both a field and a protected region or an output; rename one", name);
  if (!r && !kdg_is_name(name, MAX_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "a field's name must be 1 to %d bytes of UTF-8, without control characters", MAX_NAME);
  /* Until the run ends, the list also has those that the last one named. */
  if (!r && kdg_regions(k)->count == 2 * MAX_ENTRIES) return too_many_fields(k);
  if (!r && !(r = *item = kdg_add_field(k, name))) return kdg_fail_errno(k, "list the field");
  r->pass = k->fields->pass;
  if (r->bytes != (uint64_t)d->bytes) {
    kdg_resize_region(k, r->bytes, (uint64_t)d->bytes);
    r->bytes = (uint64_t)d->bytes, r->collapses = 0;
  }
  if (!strcmp(r->text ? r->text : "", d->text)) return KEDGE_OK;
  free(r->text);
  r->text = d->length ? strdup(d->text) : NULL;
  return d->length && !r->text ? kdg_fail_errno(k, "list the field") : KEDGE_OK;
}

static void set_sum(struct description *d, uint64_t sum) { kdg_spell_sum(d->text + d->length - SUM_DIGITS - 1, sum); }

static int list_field(kedge_t *k, struct item *r, const kedge_field_t *field, struct description *d, const struct strided *memory) {
  if (r && r->pass == k->fields->pass) return kdg_fail(k, KEDGE_EINVAL, "field \"%s\" is named twice; give each array a name of its own", r->name);
  if (field->same) set_sum(d, kdg_sum_array(memory, NULL));
  int code = enter_field(k, &r, field->name, d);
  /* This thread's later calls would fault on a guard of its stack, while they hold the lock. */
  bool guardable = !memory->levels && !kdg_is_on_own_stack((uintptr_t)memory->first);
  if (!code) r->address = guardable ? (uintptr_t)memory->first : 0, kdg_audit_field(k, r, memory);
  return code;
}

static int runs_differ(kedge_t *k, const char *name) {
  return kdg_fail(k, KEDGE_EINVAL, "field \"%.255s\" differs between the two runs of a save's routine; name the same fields each time, and change none there", name);
}

static int copy_field(kedge_t *k, struct item *r, const kedge_field_t *field, struct description *d, const struct strided *memory) {
  struct fields *f = k->fields;
  if (!r || r->pass != f->pass - 1 || r->bytes != memory->bytes) return runs_differ(k, field->name);
  r->pass = f->pass, f->copied++;
  uint64_t sum = 0;
  kdg_snapshot_field(k, r, memory, field->same ? &sum : NULL);
  if (field->same) set_sum(d, sum);
  return strcmp(r->text ? r->text : "", d->text) ? runs_differ(k, field->name) : KEDGE_OK;
}

/* Python makes such an array anew with the value that it belongs to. */
static bool is_part(const kedge_t *k, const char *name) {
  const struct item *saved = kdg_find_saved(k, name);
  return saved && !strncmp(kdg_value(saved->text, "value=").text, "part", 4);
}

static int fill_field(kedge_t *k, struct item *r, const kedge_field_t *field, const struct description *d, const struct strided *memory) {
  int code = enter_field(k, &r, field->name, d);
  if (!code) code = kdg_load_field(k, &k->fields->fetched, r, memory);
  if (code != KEDGE_EINVAL && code != KEDGE_EMISMATCH && !is_part(k, field->name) && !kdg_add(&k->fields->torn, field->name)) code = kdg_fail_errno(k, "list the field");
  if (!code && !memory->levels) r->address = (uintptr_t)memory->first, kdg_want_huge_pages(k, r);
  return code;
}

/* Plain bytes have none, which is an error. A name that the checkpoint lacks can only be a block, and takes either. */
static int64_t saved_order(const kedge_t *k, const char *name) {
  const struct item *saved = kdg_recalled(k) ? kdg_find(kdg_recalled(k), name) : kdg_find_saved(k, name);
  return saved ? *kdg_value(saved->text, "order=").text : KEDGE_ORDER_C;
}

static int take_field(kedge_t *k, kedge_field_t field) {
  enum turn turn = k->fields->turn;
  struct description d;
  struct strided memory;
  if (!field.name) field.name = "";
  if (!field.order && kedge_is_loading(k)) field.order = saved_order(k, field.name);
  const char *problem = kdg_describe(&d, &field);
  if (!problem && d.bytes && !field.ptr) problem = "has no memory; allocate it first";
  if (problem) return kdg_fail(k, KEDGE_EINVAL, "field \"%.255s\" %s", field.name, problem);
  kdg_find_runs(&memory, &field, &d);
  if (kdg_is_setting_up(k)) return kdg_set_up_field(k, field.name, &d, &memory);
  struct item *r = find_field(k, field.name);
  if (turn == LOADING) return fill_field(k, r, &field, &d, &memory);
  return turn == LISTING ? list_field(k, r, &field, &d, &memory) : copy_field(k, r, &field, &d, &memory);
}

int kedge_fields(kedge_t *k, const kedge_field_t *list, size_t count) {
  int code = kdg_have_fields(k);
  if (code || !count) return code;
  struct fields *f = k->fields;
  if (!f->turn) {
    snprintf(f->stray, sizeof f->stray, "%s", list && list->name && *list->name ? list->name : "?");
    return check_stray(k);
  }
  if (!list) code = kdg_fail(k, KEDGE_EINVAL, "kedge_fields needs a list of fields");
  for (size_t i = 0; !code && !f->failure && i < count; i++) code = take_field(k, list[i]);
  return kdg_fail_loop(k, code);
}

/* The routine runs again even after a failure, so that any collective calls in it stay matched. */
static void end_listing(kedge_t *k) {
  struct fields *f = k->fields;
  if (f->failure) forget_fields_before(k, 1); /* the run stopped short, so it only counts them */
  else forget_fields_before(k, f->pass);
  if (kdg_regions(k)->count > MAX_ENTRIES) forget_fields_before(k, UINT64_MAX), kdg_fail_loop(k, too_many_fields(k));
  if (kdg_region_bytes(k) > f->bytes_before) f->attempt.flags |= GROWN;
  kdg_fail_loop(k, kdg_open_call(k, &f->attempt, kdg_fail_loop(k, KEDGE_OK)));
  begin_turn(f, COPYING);
}

static int end_save(kedge_t *k) {
  struct fields *f = k->fields;
  if (f->turn == LISTING) end_listing(k);
  for (size_t i = 0; !f->failure && f->copied < f->count && i < kdg_regions(k)->count; i++)
    if (kdg_regions(k)->at[i].pass == f->pass - 1) kdg_fail_loop(k, runs_differ(k, kdg_regions(k)->at[i].name));
  int code = kdg_close_call(k, &f->attempt, kdg_fail_loop(k, KEDGE_OK));
  if (code && kdg_region_bytes(k) != f->bytes_before) kdg_expect(k);
  f->turn = NO_TURN, f->failure = KEDGE_OK;
  return code;
}

static void begin_save(kedge_t *k, int64_t step, unsigned flags) {
  struct fields *f = k->fields;
  f->attempt = (struct attempt){.step = step, .flags = flags, .by_value = true, .started = kdg_now(), .table_fd = -1, .buffer_fd = -1};
  f->bytes_before = kdg_region_bytes(k);
  begin_turn(f, LISTING);
  kdg_fail_loop(k, check_stray(k));
  if (flags & KEDGE_DEFERRED) kdg_fail_loop(k, kdg_fail(k, KEDGE_EINVAL, "fields cannot be deferred; leave KEDGE_DEFERRED out"));
}

/* Both saves count as calls, as they do on the ranks that finished their loops. */
static int fail_left_save(kedge_t *k, int64_t step, unsigned flags) {
  char why[KEDGE_ERROR_BYTES];
  snprintf(why, sizeof why, "the save of step %lld began before that of step %lld had ended; let each loop of kedge_saving finish, with one step",
           (long long)step, (long long)k->fields->attempt.step);
  kedge_cancel(k, why);
  end_save(k);
  begin_save(k, step, flags);
  kedge_cancel(k, why);
  return end_save(k);
}

/* Returns 0, which ends the program's loop. */
static int end_loop(int *result, int code) {
  if (result) *result = code;
  return 0;
}

int kedge_saving(kedge_t *k, int64_t step, unsigned flags, int *result) {
  int code = kdg_have_fields(k);
  if (code) return end_loop(result, code);
  enum turn turn = k->fields->turn;
  if (turn && !kdg_is_saving(k)) return end_loop(result, kdg_check_no_loop(k, "kedge_saving"));
  if (turn && step != k->fields->attempt.step) return end_loop(result, fail_left_save(k, step, flags));
  if (turn == COPYING) return end_loop(result, end_save(k));
  if (turn == LISTING) end_listing(k);
  else begin_save(k, step, flags);
  if (result) *result = KEDGE_EINVAL; /* for a program that leaves the loop */
  return 1;
}

int kedge_save_fields(kedge_t *k, int64_t step, unsigned flags, const kedge_field_t *list, size_t count) {
  int result;
  while (kedge_saving(k, step, flags, &result)) kedge_fields(k, list, count);
  return result;
}

static int list_saved_arrays(kedge_t *k) {
  FOR_ITEMS(saved, &kdg_saved(k)->items) {
    char array[MAX_NAME + 1];
    kdg_array_name(saved, array);
    if (strcmp(array, saved->name) && saved->text && !kdg_add(&k->fields->arrays, array)) return kdg_fail_errno(k, "list the saved arrays");
  }
  return KEDGE_OK;
}

static int begin_load(kedge_t *k) {
  struct fields *f = k->fields;
  int code = kdg_begin_load(k, &f->fetched);
  /* Other ranks may be in the routine already, and its collective calls must stay matched. */
  if (f->fetched.late) return begin_turn(f, LOADING), kdg_fail_loop(k, code), KEDGE_OK;
  if (code) return code == KEDGE_NONE && *f->stray ? check_stray(k) : code;
  /* Loads of one checkpoint add up, until the run has gone on from it. */
  f->fetched.anew = f->loaded_id != kdg_saved(k)->info.id || k->progress->restored_after != kdg_tally(k).calls;
  if (f->fetched.anew) forget_fields_before(k, UINT64_MAX);
  begin_turn(f, LOADING);
  code = check_stray(k);
  if (!code) code = list_saved_arrays(k);
  kdg_fail_loop(k, code ? code : kdg_load_files(k, &f->fetched));
  return KEDGE_OK;
}

/* The run would otherwise go on with some of the checkpoint that an earlier load failed on. */
static int check_torn(kedge_t *k) {
  struct list names = {0};
  FOR_ITEMS(torn, &k->fields->torn)
    if (!kdg_find(kdg_regions(k), torn->name) && !kdg_find(&k->fields->dropped, torn->name) && !kdg_find_saved(k, torn->name)) kdg_list(&names, torn->name);
  if (!names.count) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EUNSAFE, "a load that failed has written %s, which checkpoint %lld lacks; start the program again, or set each anew and call kedge_drop",
                  names.text, (long long)kdg_saved(k)->info.id);
}

static int end_load(kedge_t *k, kedge_info_t *info) {
  struct fields *f = k->fields;
  if (!f->failure) kdg_fail_loop(k, check_torn(k));
  int code = kdg_fail_loop(k, KEDGE_OK);
  if (!f->fetched.late) code = kdg_end_load(k, &f->fetched, info, code);
  /* Any field may be torn after a failure, so the next load must take them all again. */
  f->loaded_id = code ? 0 : kdg_saved(k)->info.id;
  forget_fields_before(k, code ? UINT64_MAX : 1);
  for (size_t i = 0; !code && i < f->dropped.count; i++) kdg_waive(k, f->dropped.at[i].name);
  if (!code) kdg_free_items(&f->torn);
  kdg_free_items(&f->dropped);
  kdg_free_items(&f->arrays);
  kdg_expect(k);
  f->turn = NO_TURN, f->failure = KEDGE_OK;
  return code;
}

int kedge_loading(kedge_t *k, kedge_info_t *info, int *result) {
  if (info) *info = (kedge_info_t){0};
  int code = kdg_have_fields(k);
  if (!code && kdg_is_loading(k)) return end_loop(result, end_load(k, info));
  if (!code) code = kdg_check_no_loop(k, "kedge_loading");
  if (!code) code = begin_load(k);
  if (code) return end_loop(result, code);
  if (info) *info = k->progress->chosen;
  if (result) *result = KEDGE_EINVAL; /* for a program that leaves the loop */
  return 1;
}

int kedge_drop(kedge_t *k, const char *name) {
  int code = kdg_usable(k);
  if (code) return code;
  if (!name) return kdg_fail(k, KEDGE_EINVAL, "kedge_drop needs a name");
  const struct item *region = kdg_find(kdg_regions(k), name);
  if (region && !region->pass && (code = kedge_unprotect(k, name))) return code;
  if (kdg_is_loading(k)) return kdg_add(&k->fields->dropped, name) ? KEDGE_OK : kdg_fail_loop(k, kdg_fail_errno(k, "drop the field"));
  if (k->fields) kdg_remove(&k->fields->torn, name);
  kdg_waive(k, name);
  kdg_forget_path(k, name);
  return KEDGE_OK;
}

/* Fails a loop that the program has left, since the handle is closing. */
int kdg_end_loop(kedge_t *k) {
  if (!kdg_check_no_loop(k, "kedge_close")) return KEDGE_OK;
  if (kdg_is_setting_up(k)) return kdg_end_set_up(k);
  return kdg_is_saving(k) ? end_save(k) : end_load(k, NULL);
}
