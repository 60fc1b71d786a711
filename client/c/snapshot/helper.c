/* The thread that Kedge adds to every rank. It serves write faults and completes
 * snapshots. Between them it maps buffers and moves regions to huge pages, so
 * that the next pause need not. Otherwise it sleeps. */
#include "private.h"

#include <poll.h>
#include <sys/timerfd.h>

#include "../history.h"

enum { RESEND_MS = 100 };

struct chores {
  bool prepared; /* the agent holds buffers until they are mapped */
  uint64_t asked_bytes;
  struct range collapsing;
};

static void hear_agent(kedge_t *k, struct chores *c) {
  struct message m;
  int fd, got = 0;
  while (k->copier->side >= 0 && (got = kdg_receive(k->copier->side, &m, &fd)) > 0) {
    if (m.kind == BUFFER) kdg_map(k, &m, fd);
    struct mapping *buffer = m.kind == ALLOCATED ? kdg_mapped(k, m.arg[0]) : NULL;
    uint64_t wanted = k->copier->outgrew ? UINT64_MAX : c->asked_bytes;
    if (buffer) buffer->allocated = true, buffer->wanted = (struct range){0, kdg_min(buffer->bytes, wanted)};
    if (m.kind == VOUCH) kdg_take_vouch(k, &m);
    if (m.kind == PREPARED) c->prepared = true;
    if (m.kind == COPIED && k->copier->snapshot.view.table && m.arg[0] == k->copier->snapshot.seq) k->copier->snapshot.finishing = true;
    kdg_close(&fd);
  }
  if (got < 0) {
    kdg_drop_notice(k);
    kdg_close(&k->copier->side);
    kdg_orphan(k);
  }
}

static void ask_for_buffers(kedge_t *k, struct chores *c) {
  if (k->copier->prepare_at > kdg_now()) return;
  k->copier->prepare_at = NEVER;
  c->asked_bytes = k->copier->region_bytes + k->copier->file_bytes;
  uint64_t growth = k->copier->outgrew ? k->copier->growth : 0;
  if (c->asked_bytes) kdg_send(k->copier->side, &(struct message){.kind = PREPARE, .arg = {c->asked_bytes, growth}}, NULL, 0);
  c->prepared = false;
}

/* Returns whether there may be more to do. */
static bool map_step(kedge_t *k, struct chores *c) {
  for (struct mapping *m = k->copier->mappings; m < k->copier->mappings + MAPPINGS; m++) {
    while (m->wanted.start < m->wanted.end && m->populated[m->wanted.start / CHUNK]) m->wanted.start += CHUNK;
    if (m->wanted.start < m->wanted.end) return kdg_populate(m, m->wanted.start, 1), true;
  }
  if (c->prepared) kdg_send(k->copier->side, &(struct message){.kind = MAPPED}, NULL, 0);
  c->prepared = false;
  return false;
}

/* Whether the application has written to every page of a block. A page that was
 * only read is the kernel's page of zeros, which is present but not exclusive. */
static bool is_written(uint64_t block) {
  const uint64_t present_and_exclusive = UINT64_C(1) << 63 | UINT64_C(1) << 56;
  uint64_t pages[BLOCK / 4096], count = BLOCK / kdg_page();
  int pagemap = open(PAGEMAP, O_RDONLY | O_CLOEXEC);
  bool written = pread(pagemap, pages, count * sizeof *pages, (off_t)(block / kdg_page() * sizeof *pages)) == (ssize_t)(count * sizeof *pages);
  kdg_close(&pagemap);
  for (uint64_t i = 0; written && i < count; i++) written = (pages[i] & present_and_exclusive) == present_and_exclusive;
  return written;
}

/* A block at a time, since the next snapshot's faults wait for it. */
static bool collapse_step(kedge_t *k, struct range *r) {
  if (r->start >= r->end && read(k->copier->collapse[0], r, sizeof *r) != sizeof *r) return false;
  /* A huge page, like MADV_HUGEPAGE, would make a block's untouched pages resident. */
  if (is_written(r->start)) madvise(kdg_pointer(r->start), BLOCK, MADV_COLLAPSE);
  r->start += BLOCK;
  return true;
}

static int milliseconds_until(int64_t time) {
  int64_t left = time - kdg_now();
  return time == NEVER ? -1 : left > 0 ? (int)(left / MILLISECOND) + 1 : 0;
}

static void *help(void *handle) {
  kedge_t *k = handle;
  struct chores chores = {0};
  while (!k->copier->quit) {
    pthread_mutex_lock(&k->copier->lock);
    bool unsent = kdg_send_notice(k);
    kdg_serve_faults(k);
    hear_agent(k, &chores);
    bool resting = !k->copier->snapshot.view.table && !k->copier->calling, busy = k->copier->snapshot.finishing;
    if (busy) kdg_finish_step(k);
    if (k->copier->ended) k->copier->ended = false, kdg_send(k->copier->side, &(struct message){.kind = ENDED}, NULL, 0);
    if (resting && k->copier->side < 0) kdg_unmap_all(k); /* no agent could give that memory back to the job */
    if (resting) ask_for_buffers(k, &chores);
    /* A call may be waiting for the room of the buffers that are held. */
    if (resting || (chores.prepared && !kdg_is_open(k))) busy = map_step(k, &chores);
    struct pollfd fds[] = {{k->copier->wake, POLLIN, 0}, {k->copier->uffd, POLLIN, 0}, {k->copier->side, POLLIN, 0}, {resting ? k->copier->collapse[0] : -1, POLLIN, 0}};
    kdg_bar_buffers(k);
    pthread_mutex_unlock(&k->copier->lock);

    if (resting && !busy) busy = collapse_step(k, &chores.collapsing);
    int timeout = resting ? milliseconds_until(k->copier->prepare_at) : -1;
    if (unsent) timeout = RESEND_MS;
    /* Mutexes are unfair: without a nap the caller could wait for all the chores. */
    if (busy) timeout = k->copier->contended;
    uint64_t expiries;
    if (poll(fds, busy ? 3 : 4, timeout) > 0 && fds[0].revents && read(k->copier->wake, &expiries, sizeof expiries) < 0) continue;
  }
  return NULL;
}

int kdg_start_helper(kedge_t *k) {
  k->copier->wake = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK);
  if (k->copier->wake < 0 || pipe2(k->copier->collapse, O_CLOEXEC | O_NONBLOCK)) return kdg_fail_errno(k, "make a pipe");
  int failure = kedge_start_thread(&k->copier->helper, help, k, "kedge-helper");
  k->copier->helper_started = !failure;
  if (failure) return errno = failure, kdg_fail_errno(k, "start a thread");
  return KEDGE_OK;
}

void kdg_stop_helper(kedge_t *k) {
  if (!k->copier->helper_started) return;
  k->copier->quit = true;
  kdg_wake(k);
  pthread_join(k->copier->helper, NULL);
  k->copier->helper_started = false;
}
