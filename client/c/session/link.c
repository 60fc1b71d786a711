/* The connection to the agent. Every wait has an end. */
#include "private.h"

#include <poll.h>
#include <sys/socket.h>

/* A working agent speaks every second: see heartbeat in internal/node/snapshot. */
enum { SILENT_SECONDS = 30 };

struct session *kdg_new_session(void) {
  struct session *s = calloc(1, sizeof *s);
  if (s) s->link = -1;
  return s;
}

void kdg_close_link(kedge_t *k) { kdg_close(&k->session->link); }

bool kdg_is_probed(const kedge_t *k) { return k->session->probed; }

void kdg_set_probed(kedge_t *k, bool probed) { k->session->probed = probed; }

/* For a link that has nothing more to tell. */
static void hang_up(kedge_t *k) {
  kdg_detach_side(k);
  kdg_close(&k->session->link);
  kdg_read_status(k);
  if (k->session->status_page) munmap(k->session->status_page, sizeof *k->session->status_page);
  k->session->status_page = NULL, k->session->posted = k->session->hello_id = 0;
  k->session->probed = false;
}

static void disconnect(kedge_t *k) {
  hang_up(k);
  kdg_note_loss(k);
}

int kdg_fail_stopped(kedge_t *k) { return kdg_fail(k, KEDGE_ENOAGENT, "the agent at %s has stopped; read its log, and restart it", k->session->socket); }

static int lost(kedge_t *k) {
  disconnect(k);
  return kdg_fail_stopped(k);
}

int kdg_tell(kedge_t *k, struct message *m, const int *fds, int count) {
  m->id = ++k->session->last_id;
  kdg_lock(k);
  int cause = kdg_send_notice(k);
  kdg_unlock(k);
  if (!cause && kdg_send(k->session->link, m, fds, count)) return KEDGE_OK;
  if (!cause) cause = errno;
  if (cause == EPIPE || cause == ECONNRESET || cause == EBADF) return lost(k);
  return kdg_fail(k, KEDGE_ETIMEOUT, "the agent at %s takes no messages (%s); check that it is not frozen", k->session->socket, strerror(cause));
}

/* Replaces the request in m with its reply, and returns the reply's code. */
int kdg_await(kedge_t *k, struct message *m, int *fd, int64_t deadline) {
  uint64_t id = m->id;
  int64_t silence = 0;
  for (;;) {
    int passed, got = kdg_receive(k->session->link, m, &passed);
    if (got < 0) return lost(k);
    if (got && m->kind == REPLY && m->id == id) {
      if (fd && (!m->code || m->code == KEDGE_NONE)) *fd = passed;
      else kdg_close(&passed);
      return m->code ? kdg_fail(k, (int)m->code, "%s", m->text) : KEDGE_OK;
    }
    kdg_close(&passed);
    if (got) {
      silence = 0;
      continue;
    }
    int64_t start = kdg_now();
    if (start >= deadline) return kdg_fail(k, KEDGE_ETIMEOUT, "the agent at %s did not answer in time; check that it is not frozen or overloaded", k->session->socket);
    if (deadline == NEVER && silence > SILENT_SECONDS * SECOND)
      return kdg_fail(k, KEDGE_ENOAGENT, "the agent at %s has been silent for %d s; check that it is not frozen", k->session->socket, SILENT_SECONDS);
    struct timespec nap = {0, (long)kdg_min((uint64_t)(deadline - start), SECOND / 2)};
    ppoll(&(struct pollfd){k->session->link, POLLIN, 0}, 1, &nap, NULL);
    /* Time for which this process was stopped too does not count against the agent. */
    silence += (int64_t)kdg_min((uint64_t)(kdg_now() - start), SECOND);
  }
}

int kdg_ask(kedge_t *k, struct message *m, int *fd, int64_t deadline) {
  int code = kdg_tell(k, m, NULL, 0);
  return code ? code : kdg_await(k, m, fd, deadline);
}

static bool name_store(const kedge_t *k, int to) {
  const char *store = k->session->store, *server = k->session->server;
  return write(to, store, strlen(store) + (*server != 0)) >= 0 && write(to, server, strlen(server)) >= 0;
}

static int greet(kedge_t *k) {
  int pair[2], store = memfd_create("kedge-store", MFD_CLOEXEC); /* a path may not fit in a message */
  if (store < 0 || !name_store(k, store) || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair)) {
    kdg_fail_errno(k, "greet the agent");
    return kdg_close(&store), KEDGE_ESYSTEM;
  }
  struct message m = {.kind = HELLO, .code = k->session->restores, .arg = {(uint64_t)k->rank, (uint64_t)k->size, k->session->calls, k->session->published.run_number}};
  kdg_pair(m.text, sizeof m.text, k->job, k->run);
  int code = kdg_tell(k, &m, (int[]){pair[1], store}, 2);
  close(store);
  close(pair[1]);
  k->session->hello_id = m.id;
  kdg_attach_side(k, pair[0]);
  return code;
}

static int await_welcome(kedge_t *k, int64_t deadline) {
  struct message m = {.id = k->session->hello_id};
  int fd = -1, code = kdg_await(k, &m, &fd, deadline);
  if (code) return code;
  /* Another job's agent may have the socket when the rank reconnects. */
  if (!*k->session->store) {
    size_t second = strlen(strcpy(k->session->store, m.text)) + 1;
    if (second < sizeof m.text) strcpy(k->session->server, m.text + second);
  }
  void *page = mmap(NULL, sizeof *k->session->status_page, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0);
  if (page == MAP_FAILED) code = kdg_fail_errno(k, "map the agent's status");
  else k->session->status_page = page, k->session->hello_id = 0, madvise(page, sizeof *k->session->status_page, MADV_DONTFORK);
  kdg_close(&fd);
  kdg_expect(k);
  return code;
}

/* Makes sure of a connection. It waits for an agent to appear for `patience`,
 * and for its answer until `deadline`. */
int kdg_connect(kedge_t *k, int64_t patience, int64_t deadline) {
  if (k->session->link >= 0 && kdg_is_cut_off(k)) disconnect(k);
  int code = KEDGE_OK;
  if (k->session->link < 0) kdg_post_sigwatch(k);
  if (k->session->link < 0 && !(code = kdg_reach(k, patience))) code = greet(k);
  if (!code && k->session->hello_id) {
    code = await_welcome(k, deadline);
    /* To hang up on a slow agent would look to it like this rank's death. */
    if (code == KEDGE_ETIMEOUT && kdg_now() >= deadline) return code;
  }
  if (code) disconnect(k);
  return code;
}

/* Tells the next agent that this rank has closed, or its run would count as broken: see internal/node/runs/farewells.go. */
static bool leave_word(const kedge_t *k) {
  char path[sizeof k->session->socket + 32];
  snprintf(path, sizeof path, "%s.closed-%d", k->session->socket, k->rank);
  return !symlink(k->run, path);
}

/* The wait tells of a skip, and lets the same rank open again at once. */
void kdg_say_goodbye(kedge_t *k) {
  struct message m = {.kind = BYE, .arg = {k->session->link >= 0 && kdg_step_was_signalled()}};
  int64_t deadline = kdg_after((int64_t)kdg_min((uint64_t)k->max_stall, SECOND));
  if (k->session->link >= 0 && kdg_ask(k, &m, NULL, deadline) == KEDGE_ENOAGENT) leave_word(k);
  hang_up(k);
  kdg_note_void(k);
}
