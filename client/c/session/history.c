/* The requests of history.h. */
#include "private.h"

#include "../history.h"

static int ask_history(kedge_t *k, struct message *m, int *fd) {
  m->kind = HISTORY;
  int code = kdg_usable(k);
  if (!code) code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  return code ? code : kdg_ask(k, m, fd, NEVER);
}

int kedge_label(kedge_t *k, const char *label) {
  struct message m = {.arg = {LABEL, k ? k->session->calls + 1 : 0}};
  snprintf(m.text, sizeof m.text, "%s", label);
  return ask_history(k, &m, NULL);
}

void kdg_hold(kedge_t *k, const char *reason, uint64_t seq) {
  snprintf(k->session->hold, sizeof k->session->hold, "%s", reason);
  k->session->hold_seq = seq;
}

void kedge_hold(kedge_t *k, const char *reason) {
  if (k) kdg_hold(k, reason ? reason : "", k->session->calls + 1);
}

void kedge_go_on_from(kedge_t *k, int64_t id) {
  if (k && !k->replaces) k->replaces = (uint64_t)id;
}

/* Returns NULL if it fails. */
static void *read_part(int fd, size_t offset, size_t bytes) {
  void *part = malloc(bytes + 1);
  if (part && pread(fd, part, bytes, (off_t)offset) == (ssize_t)bytes) return part;
  free(part);
  return NULL;
}

static int list(kedge_t *k, struct message *m, kedge_kept_t **kept, int64_t **versions, size_t *count) {
  *kept = NULL, *count = 0;
  int fd = -1, code = ask_history(k, m, &fd);
  if (code) return code;
  size_t bytes = m->arg[0] * sizeof **kept;
  if ((*kept = read_part(fd, 0, bytes)) && (!versions || (*versions = read_part(fd, bytes, m->arg[0] * sizeof **versions)))) *count = m->arg[0];
  else code = kdg_fail_errno(k, "read the list of checkpoints");
  kdg_close(&fd);
  return code;
}

int kedge_list_kept(kedge_t *k, kedge_kept_t **kept, size_t *count) { return list(k, &(struct message){.arg = {KEPT}}, kept, NULL, count); }

int kedge_list_versions(kedge_t *k, const char *name, kedge_kept_t **kept, int64_t **versions, size_t *count) {
  struct message m = {.arg = {VERSIONS}};
  snprintf(m.text, sizeof m.text, "%s", name);
  *versions = NULL;
  return list(k, &m, kept, versions, count);
}

int kedge_roll_back(kedge_t *k, int64_t id) { return ask_history(k, &(struct message){.arg = {ROLL_BACK, (uint64_t)id}}, NULL); }

int kedge_run_size(const kedge_t *k) { return k->size; }

int kedge_run_rank(const kedge_t *k) { return k->rank; }

const char *kedge_store_name(const kedge_t *k) { return k->session->store; }
