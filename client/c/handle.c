/* A handle's life, from open to close, and across fork. */
#include "internal.h"

static pthread_mutex_t handles_lock = PTHREAD_MUTEX_INITIALIZER;
static kedge_t *handles;

static void close_descriptors(kedge_t *k) {
  int *fds[] = {&k->link, &k->side, &k->wake, &k->collapse[0], &k->collapse[1], &k->writing.fd, &k->reading.fd};
  kdg_drop_notice(k);
  for (size_t i = 0; i < sizeof fds / sizeof *fds; i++) kdg_close(fds[i]);
  kdg_close(&(int){atomic_exchange(&k->uffd, -1)});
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

/* A copy would have survived an exit without kedge_close, so a cow does too. A
 * deferred snapshot is left to be voided: its regions may be gone by now. */
__attribute__((destructor)) static void finish_at_exit(void) {
  lock_handles();
  for (kedge_t *k = handles; k; k = k->next) {
    kdg_lock(k);
    k->snapshot.patience = NEVER;
    if (k->snapshot.mode == COW) kdg_finish(k);
    kdg_send_notice(k);
    kdg_unlock(k);
    kdg_settle_outputs(k);
  }
  unlock_handles();
}

static kedge_t *new_handle(void) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  kedge_t *k = calloc(1, sizeof *k);
  if (!k) return NULL;
  k->link = k->side = k->uffd = k->wake = k->collapse[0] = k->collapse[1] = k->writing.fd = k->reading.fd = -1;
  k->notice.fds[0] = k->notice.fds[1] = -1;
  k->prepare_at = NEVER;
  pthread_mutex_init(&k->lock, NULL);
  pthread_once(&once, watch_forks);
  lock_handles();
  k->next = handles, handles = k;
  unlock_handles();
  return k;
}

static int open_handle(kedge_t *k, const kedge_options_t *options) {
  int code = kdg_configure(k, options);
  if (code) return code;
  if (k->wanted == COPY) strcpy(k->no_cow, "KEDGE_SNAPSHOT is copy");
  else kdg_open_guard(k);
  if (k->wanted == COW && k->uffd < 0) return kdg_fail(k, KEDGE_EUNSAFE, "KEDGE_SNAPSHOT is cow, but %s; use auto or copy", k->no_cow);
  k->mode = k->uffd < 0 ? COPY : COW;
  strcpy(k->mode_reason, k->uffd < 0 ? k->no_cow : "no checkpoint has been taken yet");
  code = kdg_start_helper(k);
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
  kdg_remove_folder(&k->writing);
  kdg_remove_folder(&k->reading);
  /* The wait tells of a skip, and lets the same rank open again at once. */
  if (k->link >= 0) kdg_ask(k, &(struct message){.kind = BYE}, NULL, kdg_after((int64_t)kdg_min((uint64_t)k->max_stall, SECOND)));
  kdg_hang_up(k);
  kdg_note_void(k);
  kdg_free_table(&k->saved);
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

int kedge_close(kedge_t *k) {
  if (!k) return KEDGE_OK;
  int code = KEDGE_OK;
  if (!k->forked) {
    int unfinished = kdg_end_loop(k);
    kdg_claim_outputs_at_last(k);
    shut_down(k);
    code = kdg_leave_outputs(k);
    if (!code) code = unfinished;
    kdg_end_run(k);
    if (!code && !k->broken && k->told < k->calls && k->saved_seq < k->calls && k->skipped_seq >= k->calls) code = KEDGE_SKIPPED;
    lock_handles();
    kedge_t **link = &handles;
    while (*link != k) link = &(*link)->next;
    *link = k->next;
    unlock_handles();
    pthread_mutex_destroy(&k->lock);
  }
  struct items *lists[] = {&k->regions, &k->refused, &k->unfilled, &k->asked, &k->taken, &k->outputs, &k->saved_items};
  for (size_t i = 0; i < sizeof lists / sizeof *lists; i++) kdg_free_items(lists[i]);
  free(k->fields);
  free(k);
  return code;
}

const char *kedge_error(const kedge_t *k) { return k ? k->error : "there is no handle: kedge_open was not called, or ran out of memory"; }
