/* Mappings of the agent's buffers. They are kept, because to fill the page table
 * of a buffer on small pages costs as much as to copy into it. They are read-only
 * except while Kedge writes, since the agent would take a program's stray write for part of the snapshot. */
#include "private.h"

#include <sys/resource.h>

static void unmap(struct mapping *m) {
  if (m->base) munmap(kdg_pointer(m->reserved.start), m->reserved.end - m->reserved.start);
  *m = (struct mapping){0};
}

void kdg_unmap_all(kedge_t *k) {
  for (int i = 0; i < MAPPINGS; i++) unmap(&k->copier->mappings[i]);
}

/* The buffer starts on a block, so that its huge pages are mapped whole. The
 * notes come first, in shared memory, which is never write-protected. */
static bool map(struct mapping *m, uint64_t id, uint64_t bytes, uint64_t reach, int fd) {
  uint64_t chunks = reach / CHUNK + 1, notes = kdg_up(2 * chunks, kdg_page()), total = notes + BLOCK + kdg_up(reach, kdg_page());
  char *start = mmap(NULL, total, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return false;
  char *base = kdg_pointer(kdg_up((uintptr_t)start + notes, BLOCK));
  *m = (struct mapping){.id = id, .bytes = bytes, .base = base, .populated = (unsigned char *)start, .writable = (unsigned char *)start + chunks};
  m->reach = reach;
  m->reserved = (struct range){(uintptr_t)start, (uintptr_t)start + total};
  if (mmap(start, notes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED ||
      (reach && mmap(base, reach, PROT_READ, MAP_SHARED | MAP_FIXED, fd, 0) == MAP_FAILED))
    return unmap(m), false;
  madvise(start, total, MADV_DONTFORK);
  madvise(start, total, MADV_DONTDUMP);
  return true;
}

struct mapping *kdg_mapped(kedge_t *k, uint64_t id) {
  for (struct mapping *m = k->copier->mappings; m < k->copier->mappings + MAPPINGS; m++)
    if (m->base && m->id == id) return m->used_at = kdg_now(), m;
  return NULL;
}

void kdg_unmap(kedge_t *k, uint64_t id) {
  struct mapping *m = kdg_mapped(k, id);
  if (m) unmap(m);
}

/* How far to map a buffer, so that it can grow where it lies. As in internal/node/tier/slab.go. */
static uint64_t reach_for(uint64_t bytes) {
  struct rlimit space;
  bool costs_nothing = !getrlimit(RLIMIT_AS, &space) && space.rlim_cur == RLIM_INFINITY;
  return bytes >= 64 << 20 && costs_nothing ? bytes + kdg_min(3 * bytes, (uint64_t)1 << 40) : bytes;
}

/* The mapping of the same memfd at an earlier size, unless it is being written. */
static struct mapping *earlier_size(kedge_t *k, uint64_t id) {
  struct mapping *latest = NULL;
  for (struct mapping *m = k->copier->mappings; m < k->copier->mappings + MAPPINGS; m++) {
    bool same_memfd = m->base && id >> MEMFD_SHIFT && m->id >> MEMFD_SHIFT == id >> MEMFD_SHIFT;
    bool idle = m != k->copier->snapshot.buffer && !m->unbarred.end;
    if (same_memfd && idle && m->id < id && (!latest || m->id > latest->id)) latest = m;
  }
  return latest;
}

/* A size that the rank never saw may have been smaller, and then cut pages off. */
static void resize_mapping(struct mapping *m, uint64_t id, uint64_t bytes) {
  uint64_t kept = id == m->id + 1 ? kdg_min(m->bytes, bytes) / CHUNK : 0;
  memset(m->populated + kept, 0, m->bytes / CHUNK + 1 - kept);
  m->id = id, m->bytes = bytes, m->allocated = false, m->wanted = (struct range){0, 0};
}

/* Returns the buffer that the message names, or NULL with errno. */
struct mapping *kdg_map(kedge_t *k, const struct message *message, int fd) {
  uint64_t id = message->arg[0], bytes = message->arg[1];
  struct mapping *found = kdg_mapped(k, id), *oldest = NULL;
  if (found) return found;
  struct mapping *earlier = earlier_size(k, id);
  if (earlier && bytes <= earlier->reach) return resize_mapping(earlier, id, bytes), kdg_mapped(k, id);
  if (earlier) unmap(earlier);
  for (struct mapping *m = k->copier->mappings; m < k->copier->mappings + MAPPINGS; m++)
    if (m != k->copier->snapshot.buffer && (!oldest || m->used_at < oldest->used_at)) oldest = m;
  unmap(oldest);
  /* After mlockall, all of the reach counts against `ulimit -l`. */
  return map(oldest, id, bytes, reach_for(bytes), fd) || map(oldest, id, bytes, bytes, fd) ? kdg_mapped(k, id) : NULL;
}

/* Lets this process write to some bytes of a buffer, until kdg_bar_buffers. */
bool kdg_unbar(struct mapping *m, uint64_t offset, uint64_t bytes) {
  uint64_t start = kdg_down(offset, CHUNK), end = kdg_up(offset + bytes, CHUNK);
  if (!bytes || !memchr(m->writable + start / CHUNK, 0, (end - start) / CHUNK)) return true;
  m->unbarred = (struct range){m->unbarred.end ? kdg_min(m->unbarred.start, start) : start, kdg_max(m->unbarred.end, end)};
  if (mprotect(m->base + start, kdg_min(end, m->bytes) - start, PROT_READ | PROT_WRITE)) return false;
  memset(m->writable + start / CHUNK, 1, (end - start) / CHUNK);
  return true;
}

/* A save by value is one call from its first field to its last, and keeps its buffer writable meanwhile. */
void kdg_bar_buffers(kedge_t *k) {
  if (kdg_is_open(k) && k->copier->snapshot.view.table->phase == PENDING) return;
  for (struct mapping *m = k->copier->mappings; m < k->copier->mappings + MAPPINGS; m++) {
    struct range r = m->unbarred;
    if (!r.end) continue;
    memset(m->writable + r.start / CHUNK, 0, (r.end - r.start) / CHUNK);
    if (!mprotect(m->base + r.start, kdg_min(r.end, m->bytes) - r.start, PROT_READ)) m->unbarred = (struct range){0, 0};
  }
}

/* A read maps shared memory for later writes too, and many pages to a fault. Linux 5.14 can be asked for them all. */
static void read_pages(char *start, uint64_t bytes) {
  if (!madvise(start, bytes, MADV_POPULATE_READ) || errno != EINVAL) return;
  for (uint64_t at = 0; at < bytes; at += kdg_page()) (void)((volatile char *)start)[at];
}

/* Does for one block what the agent has yet to: left to page faults, it would stay on small pages. */
static void allocate_huge(char *block) {
  unsigned char exists;
  if (mincore(block + BLOCK - kdg_page(), 1, &exists) || exists & 1) return;
  read_pages(block, 1);
  madvise(block, BLOCK, MADV_COLLAPSE);
}

/* The processor marks a page dirty at its first write, which is slow on some. The agent may be writing here too. */
static void dirty_pages(char *start, uint64_t bytes) {
  for (uint64_t at = 0, page = kdg_page(); at < bytes; at += page) atomic_fetch_or((volatile _Atomic char *)(start + at), 0);
}

enum readiness { PAGES_UNMAPPED, PAGES_MAPPED, PAGES_DIRTY };

static bool populate(struct mapping *m, enum readiness wanted, uint64_t offset, uint64_t bytes, int64_t deadline) {
  for (uint64_t at = kdg_down(offset, CHUNK); at < offset + bytes; at += CHUNK) {
    if (m->populated[at / CHUNK] >= wanted) continue;
    if (kdg_now() >= deadline) return false;
    if (m->populated[at / CHUNK] == PAGES_UNMAPPED) {
      if (!m->allocated && at + BLOCK <= m->bytes) allocate_huge(m->base + at);
      read_pages(m->base + at, kdg_min(CHUNK, m->bytes - at));
    }
    if (wanted == PAGES_DIRTY && kdg_unbar(m, at, 1)) dirty_pages(m->base + at, kdg_min(CHUNK, m->bytes - at));
    m->populated[at / CHUNK] = wanted;
  }
  return true;
}

/* Returns false if the deadline came first. A call that has none leaves no cost for the next. */
bool kdg_populate_by(struct mapping *m, uint64_t offset, uint64_t bytes, int64_t deadline) {
  return populate(m, deadline == NEVER ? PAGES_DIRTY : PAGES_MAPPED, offset, bytes, deadline);
}

void kdg_populate(struct mapping *m, uint64_t offset, uint64_t bytes) { populate(m, PAGES_MAPPED, offset, bytes, NEVER); }
