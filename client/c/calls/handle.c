/* A handle's life, from open to close, and across fork. */
#include "loop.h"

static pthread_mutex_t handles_lock = PTHREAD_MUTEX_INITIALIZER;
static kedge_t *handles;

static void close_descriptors(kedge_t *k) {
  kdg_close_link(k);
  kdg_close_copier(k);
  kdg_close_folders(k);
}

static void lock_handles(void) { pthread_mutex_lock(&handles_lock); }
static void unlock_handles(void) { pthread_mutex_unlock(&handles_lock); }

/* A child that kept the descriptors would hide its parent's death from the
 * agent, and keep the parent's pages protected after the parent let go. */
static void disown_handles(void) {
  for (kedge_t *k = handles; k; k = k->next) {
    k->forked = true;
    close_descriptors(k);
  }
  handles = NULL;
  unlock_handles();
}

static void watch_forks(void) { pthread_atfork(lock_handles, unlock_handles, disown_handles); }

__attribute__((destructor)) static void finish_at_exit(void) {
  lock_handles();
  for (kedge_t *k = handles; k; k = k->next) {
    kdg_finish_at_exit(k);
    kdg_settle_outputs(k);
  }
  unlock_handles();
}

static void free_fields(struct fields *f) {
  if (f) kdg_free_items(&f->torn);
  free(f);
}

static void free_handle(kedge_t *k) {
  kdg_free_outputs(k->outputs);
  kdg_free_files(k->files);
  kdg_free_regions(k->regions);
  free_fields(k->fields);
  if (k->memos) kdg_free_items(&k->memos->code.summed);
  free(k->memos);
  free(k->progress);
  free(k->session);
  free(k->copier);
  free(k);
}

static kedge_t *new_handle(void) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  kedge_t *k = calloc(1, sizeof *k);
  if (!k) return NULL;
  k->copier = kdg_new_copier(), k->session = kdg_new_session(), k->regions = kdg_new_regions();
  k->files = kdg_new_files(), k->outputs = kdg_new_outputs(), k->progress = calloc(1, sizeof *k->progress);
  if (!k->copier || !k->session || !k->regions || !k->files || !k->outputs || !k->progress) return free_handle(k), NULL;
  pthread_once(&once, watch_forks);
  lock_handles();
  k->next = handles, handles = k;
  unlock_handles();
  return k;
}

static int open_handle(kedge_t *k, const kedge_options_t *options) {
  int code = kdg_configure(k, options);
  if (!code) code = kdg_set_address(k, options->socket);
  if (!code) code = kdg_start_copier(k);
  if (!code) code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  return code ? code : kdg_admit_given_outputs(k);
}

int kedge_open(kedge_t **handle, const kedge_options_t *options) {
  static const kedge_options_t defaults;
  if (!handle) return KEDGE_EINVAL;
  kedge_t *k = *handle = new_handle();
  if (!k) return KEDGE_ESYSTEM;
  int code = open_handle(k, options ? options : &defaults);
  return code ? kedge_abandon(k, code, k->error) : KEDGE_OK;
}

/* Leaves nothing but the handle's own memory. */
static void shut_down(kedge_t *k) {
  kdg_finish_patiently(k);
  kdg_settle_outputs(k);
  kdg_stop_helper(k);
  kdg_drop_files(k);
  kdg_drop_restored_files(k);
  kdg_forget_memos(k);
  kdg_say_goodbye(k);
  kdg_unmap_saved(k);
  close_descriptors(k);
}

int kedge_abandon(kedge_t *k, int code, const char *message) {
  if (!k || k->forked) return code;
  char text[sizeof k->error];
  snprintf(text, sizeof text, "%s", message ? message : "the handle was abandoned");
  kdg_end_loop(k);
  shut_down(k);
  return k->broken = kdg_fail(k, code < 0 ? code : KEDGE_EINVAL, "%s", text);
}

static _Thread_local char close_error[KEDGE_ERROR_BYTES];

int kedge_close(kedge_t *k) {
  if (!k) return KEDGE_OK;
  int code = KEDGE_OK;
  if (!k->forked) {
    kdg_end_feint(k);
    int unfinished = kdg_end_loop(k);
    /* A run that was refused for not having restored leaves the outputs' names alone. */
    if (!k->broken && k->progress->started && !kdg_tally(k).unsafe) kdg_claim_outputs_at_last(k);
    shut_down(k);
    code = kdg_leave_outputs(k);
    if (!code) code = unfinished;
    if (kdg_tally(k).calls) kdg_end_run(k);
    if (!code && !k->broken && kdg_has_untold_skip(k)) code = kdg_fail(k, KEDGE_SKIPPED, "the last checkpoint was skipped: %.500s", kdg_latest_skip(k));
    lock_handles();
    kedge_t **link = &handles;
    while (*link != k) link = &(*link)->next;
    *link = k->next;
    unlock_handles();
  }
  strcpy(close_error, code ? k->error : "");
  free_handle(k);
  return code;
}

const char *kedge_error(const kedge_t *k) { return k ? k->error : *close_error ? close_error : "there is no handle: kedge_open was not called, or ran out of memory"; }
