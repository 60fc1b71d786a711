/* The rank's share of the copy. Any call here may
 * find that it must void the snapshot, after which all of them do nothing. */
#include "private.h"

#include <sys/uio.h>

/* About two copies of a chunk. A worker that takes longer has lost its core. */
#define WORKER_PATIENCE MILLISECOND

enum { READ_AHEAD = 3 }; /* chunks */

/* The kernel's copy is half as fast, but fails where ours would crash. */
static bool read_memory(char *to, uint64_t from, size_t bytes, struct range trusted, struct range *mapped) {
  if (from < trusted.start || from + bytes > trusted.end) {
    ssize_t got = process_vm_readv(getpid(), &(struct iovec){to, bytes}, 1, &(struct iovec){kdg_pointer(from), bytes}, 1, 0);
    bool forbidden = got < 0 && errno != EFAULT; /* by a sandbox */
    if (!forbidden) return got == (ssize_t)bytes;
  }
  if (!kdg_is_next_mapped(mapped, from, bytes)) return false;
  kdg_stream_more(to, kdg_pointer(from), bytes);
  return true;
}

/* Copies the spans' parts of a chunk to `to`, which stands for the chunk's start. */
static bool read_chunk(kedge_t *k, uint32_t chunk, char *to, struct range trusted) {
  const struct view *v = &k->copier->snapshot.view;
  uint64_t start = (uint64_t)chunk * CHUNK, end = start + CHUNK;
  struct range mapped = {0, 0};
  bool read = true;
  for (const struct span *s = v->spans + kdg_span_after(v, start); read && s < v->spans + v->table->spans && s->offset < end; s++) {
    uint64_t from = kdg_max(s->offset, start), bytes = kdg_min(s->offset + s->bytes, end) - from;
    uint64_t address = s->address + (from - s->offset);
    if (*kdg_lifted(&k->copier->snapshot, s, address / BLOCK)) continue; /* a field whose own call copies this part */
    read = read_memory(to + (from - start), address, bytes, trusted, &mapped);
  }
  kdg_end_stream();
  if (!read) kdg_void(k, "an array was freed before its copy had finished; wait for the save first, or in C call kedge_unprotect");
  return read;
}

/* A call that leaves its copy for later has not waited for the buffer's pages. New ones hold up a write fault
 * or kedge_before_write as they would have the call, so they count against the same max_stall. */
static bool map_chunk(kedge_t *k, uint32_t chunk) {
  struct snapshot *s = &k->copier->snapshot;
  int64_t start = kdg_now();
  bool mapped = kdg_populate_by(s->buffer, (uint64_t)chunk * CHUNK, 1, kdg_after(s->patience));
  int64_t took = kdg_now() - start;
  k->copier->paging += took;
  if (s->patience != NEVER) s->patience -= took;
  if (!mapped) kdg_forgo(k, PAGES_NOT_READY);
  return mapped;
}

/* Where to write these bytes of the shard, or NULL if the snapshot is void. */
char *kdg_writable(kedge_t *k, uint64_t offset, uint64_t bytes) {
  if (kdg_is_open(k) && !kdg_unbar(k->copier->snapshot.buffer, offset, bytes)) kdg_forgo(k, NOT_WRITABLE);
  return kdg_is_open(k) ? k->copier->snapshot.buffer->base + offset : NULL;
}

/* Copies a chunk, unless someone has claimed it. */
bool kdg_copy_if_free(kedge_t *k, uint32_t chunk, struct range trusted) {
  struct snapshot *s = &k->copier->snapshot;
  uint32_t expected = FREE;
  if (!atomic_compare_exchange_strong(&s->view.states[chunk], &expected, RANK)) return false;
  char *to = map_chunk(k, chunk) ? kdg_writable(k, (uint64_t)chunk * CHUNK, 1) : NULL;
  if (to && read_chunk(k, chunk, to, trusted)) s->view.states[chunk] = DONE;
  return true;
}

static bool is_final(uint32_t state) { return state == DONE || state >= STOLEN; }

/* Makes do without a worker that is slow or frozen. */
static void steal(kedge_t *k, uint32_t chunk, uint32_t state, struct range trusted) {
  struct view *v = &k->copier->snapshot.view;
  uint32_t worker = (state - AGENT) % WORKERS;
  char *side_buffer = (char *)v->table + v->bytes - (size_t)(WORKERS - worker) * CHUNK;
  if (mprotect(side_buffer, CHUNK, PROT_READ | PROT_WRITE)) kdg_forgo(k, NOT_WRITABLE);
  if (!kdg_is_open(k) || !read_chunk(k, chunk, side_buffer, trusted)) return;
  mprotect(side_buffer, CHUNK, PROT_READ);
  atomic_compare_exchange_strong(&v->states[chunk], &state, STOLEN + worker);
}

/* Returns once these bytes of the shard no longer depend on the rank's memory. */
void kdg_secure(kedge_t *k, uint64_t offset, uint64_t bytes, struct range trusted) {
  if (!kdg_is_open(k) || !bytes) return;
  struct view *v = &k->copier->snapshot.view;
  uint32_t first = (uint32_t)(offset / CHUNK), last = (uint32_t)((offset + bytes - 1) / CHUNK);
  if (kdg_is_secure(&k->copier->snapshot, offset, bytes)) return;
  v->table->hint = first + 1;
  kdg_writable(k, offset, bytes); /* one system call for all the chunks */
  for (uint32_t c = first; c <= last && kdg_is_open(k); c++) kdg_copy_if_free(k, c, trusted);
  int64_t deadline = kdg_after(WORKER_PATIENCE);
  for (uint32_t c = first; c <= last && kdg_is_open(k);) {
    uint32_t state = v->states[c];
    if (is_final(state)) c++;
    else if (state == FREE) kdg_copy_if_free(k, c, trusted);
    else if (kdg_now() >= deadline) steal(k, c, state, trusted);
  }
}

/* Copies the free chunks that follow a page fault, to save theirs. It stops at
 * a claimed one, since workers that are near will do the rest for nothing. */
void kdg_read_ahead(kedge_t *k, uint64_t offset, uint64_t end, struct range trusted) {
  uint32_t first = (uint32_t)(kdg_up(offset, CHUNK) / CHUNK);
  for (uint32_t c = first; kdg_is_open(k) && c < first + READ_AHEAD && (uint64_t)c * CHUNK < end; c++)
    if (!kdg_copy_if_free(k, c, trusted)) return;
}

bool kdg_is_secure(const struct snapshot *s, uint64_t offset, uint64_t bytes) {
  for (uint64_t c = offset / CHUNK; c * CHUNK < offset + bytes; c++)
    if (!is_final(s->view.states[c])) return false;
  return true;
}
