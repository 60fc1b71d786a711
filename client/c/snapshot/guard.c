/* Copy-on-write: protects the spans with a userfaultfd, and serves its faults.
 * The descriptor never leaves the rank, so no state of the agent can hang it. */
#include "private.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

static const char remapped[] = "an array was freed, moved or discarded before its copy had finished; wait for the save first, or in C call kedge_unprotect";

static bool is_guarded(const kedge_t *k) { return k->copier->snapshot.view.table && k->copier->snapshot.mode == COW; }

/* The part of a span that lies in the block with this number. */
static struct range block_range(const struct span *span, uint64_t block) {
  return (struct range){kdg_max(span->address, block * BLOCK), kdg_min(span->address + span->bytes, (block + 1) * BLOCK)};
}

static void set_lifted(const struct snapshot *s, const struct span *span, bool value) {
  uint64_t first = span->address / BLOCK;
  memset(kdg_lifted(s, span, first), value, (span->address + span->bytes - 1) / BLOCK - first + 1);
}

/* What anyone has read from memory that changed under its guard is in doubt. */
static void on_change(kedge_t *k, const struct uffd_msg *m) {
  struct snapshot *s = &k->copier->snapshot;
  struct range changed = {m->arg.remove.start, m->arg.remove.end};
  if (m->event == UFFD_EVENT_REMAP) changed = (struct range){m->arg.remap.from, m->arg.remap.from + m->arg.remap.len};
  for (uint32_t i = 0; is_guarded(k) && i < s->view.table->spans; i++) {
    const struct span *span = &s->view.spans[i];
    uint64_t start = kdg_max(span->address, changed.start), end = kdg_min(span->address + span->bytes, changed.end);
    for (uint64_t block = start / BLOCK; start < end && block * BLOCK < end; block++) {
      if (*kdg_lifted(s, span, block)) continue;
      kdg_void(k, remapped);
      return;
    }
  }
}

static void wake_page(kedge_t *k, uint64_t address) { ioctl(k->copier->uffd, UFFDIO_WAKE, &(struct uffdio_range){address, kdg_page()}); }

/* The kernel refuses with EAGAIN while any change of mappings is unread. So
 * success also proves that no such change came before any earlier read of the range.
 * It wakes nobody: a woken thread would take the core before the work is done. */
static bool set_protection(kedge_t *k, struct range r, bool on) {
  struct uffdio_writeprotect request = {{r.start, r.end - r.start}, on ? UFFDIO_WRITEPROTECT_MODE_WP : UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  while (ioctl(k->copier->uffd, UFFDIO_WRITEPROTECT, &request)) {
    struct uffd_msg m;
    if (errno != EAGAIN) return false;
    if (read(k->copier->uffd, &m, sizeof m) != sizeof m) usleep(20);
    else if (m.event == UFFD_EVENT_PAGEFAULT) wake_page(k, m.arg.pagefault.address); /* it will fault again */
    else on_change(k, &m);
  }
  return true;
}

/* Takes in the page on each side, which holds the region's unaligned end. A
 * mapping registered only in part is split, and mremap then refuses to move it. */
static struct uffdio_range whole_mapping(const struct snapshot *s, const struct span *span) {
  const struct entry *e = s->view.entries;
  for (uint32_t count = s->view.table->entries; count > 1;) { /* to the last that starts at or before the span */
    uint32_t half = count / 2;
    if (e[half].offset <= span->offset) e += half, count -= half;
    else count = half;
  }
  uint64_t before = span->offset - e->offset, after = e->bytes - before - span->bytes, page = kdg_page();
  before = before && before < page ? page : 0;
  after = after && after < page ? page : 0;
  return (struct uffdio_range){span->address - before, before + span->bytes + after};
}

static bool enrol(kedge_t *k, struct uffdio_range range) {
  return !ioctl(k->copier->uffd, UFFDIO_REGISTER, &(struct uffdio_register){.range = range, .mode = UFFDIO_REGISTER_MODE_WP});
}

/* Protects every span. On failure none is protected, and no_cow says why. */
bool kdg_guard(kedge_t *k) {
  struct snapshot *s = &k->copier->snapshot;
  for (uint32_t i = 0; is_guarded(k) && i < s->view.table->spans; i++) {
    struct span span = s->view.spans[i];
    bool enrolled = enrol(k, whole_mapping(s, &span)) || enrol(k, (struct uffdio_range){span.address, span.bytes});
    if (enrolled && set_protection(k, (struct range){span.address, span.address + span.bytes}, true)) continue;
    if (k->copier->uffd < 0) return false;
    bool busy = errno == EBUSY;
    kdg_drop_guard(k, busy ? "another userfaultfd, such as libfabric's, watches a region" : "the kernel refused to write-protect a region");
    if (busy && k->copier->reopened) kdg_open_guard(k); /* the other may be our last, so the next call tries again */
    return false;
  }
  if (is_guarded(k) && s->view.table->spans) k->copier->reopened = false;
  return is_guarded(k);
}

/* Begins a snapshot whose spans are protected one by one. */
void kdg_guard_nothing_yet(kedge_t *k) {
  for (uint32_t i = 0; i < k->copier->snapshot.view.table->spans; i++) set_lifted(&k->copier->snapshot, &k->copier->snapshot.view.spans[i], true);
}

/* On failure, either none of the span is protected or the snapshot is void. */
bool kdg_guard_span(kedge_t *k, const struct span *span) {
  if (!enrol(k, whole_mapping(&k->copier->snapshot, span)) && !enrol(k, (struct uffdio_range){span->address, span->bytes})) {
    strcpy(k->copier->mode_reason, "a field was copied, since the kernel or another userfaultfd refused its write protection");
    return false;
  }
  k->copier->reopened = false;
  set_lifted(&k->copier->snapshot, span, false);
  if (!set_protection(k, (struct range){span->address, span->address + span->bytes}, true)) kdg_void(k, "the kernel refused to write-protect a field");
  return is_guarded(k);
}

static bool can_lift(const struct snapshot *s, const struct span *span, uint64_t block) {
  struct range r = block_range(span, block);
  return r.start < r.end && !*kdg_lifted(s, span, block) && kdg_is_secure(s, span->offset + (r.start - span->address), r.end - r.start);
}

/* MADV_GUARD_INSTALL discards pages with their protection, and sends no event. */
static bool is_still_protected(struct range r) {
  const uint64_t write_protected = UINT64_C(1) << 57;
  uint64_t pages[2048], all = write_protected;
  int pagemap = open(PAGEMAP, O_RDONLY | O_CLOEXEC);
  for (uint64_t page = r.start / kdg_page(), count; all && page < r.end / kdg_page(); page += count) {
    count = kdg_min(r.end / kdg_page() - page, sizeof pages / sizeof *pages);
    if (pread(pagemap, pages, count * sizeof *pages, (off_t)(page * sizeof *pages)) != (ssize_t)(count * sizeof *pages)) all = 0;
    for (uint64_t i = 0; all && i < count; i++) all &= pages[i];
  }
  kdg_close(&pagemap);
  return all;
}

/* Lifts a block and its neighbours, as far as they have been copied. */
static void lift_around(kedge_t *k, const struct span *span, uint64_t block) {
  struct snapshot *s = &k->copier->snapshot;
  if (!can_lift(s, span, block)) return;
  uint64_t first = block, last = block;
  while (first && can_lift(s, span, first - 1)) first--;
  while (can_lift(s, span, last + 1)) last++;
  struct range copied = {block_range(span, first).start, block_range(span, last).end};
  if (!is_still_protected(copied) || !set_protection(k, copied, false)) kdg_void(k, remapped);
  else memset(kdg_lifted(s, span, first), 1, last - first + 1);
}

/* Lifts the spans that start in these bytes of the shard. They must be secure. */
void kdg_lift(kedge_t *k, uint64_t offset, uint64_t bytes) {
  const struct view *v = &k->copier->snapshot.view;
  if (!is_guarded(k)) return;
  for (uint32_t i = kdg_span_after(v, offset); is_guarded(k) && i < v->table->spans && v->spans[i].offset < offset + bytes; i++) {
    const struct span *span = &v->spans[i];
    struct uffdio_range range = {span->address, span->bytes};
    for (uint64_t block = range.start / BLOCK; is_guarded(k) && block * BLOCK < range.start + range.len; block++) lift_around(k, span, block);
    ioctl(k->copier->uffd, UFFDIO_WAKE, &range);
  }
}

/* Between snapshots nothing is registered, so others can use a userfaultfd. */
void kdg_unguard(kedge_t *k) {
  const struct snapshot *s = &k->copier->snapshot;
  kdg_lift(k, 0, s->view.table->bytes);
  for (uint32_t i = 0; is_guarded(k) && i < s->view.table->spans; i++) {
    const struct span *span = &s->view.spans[i];
    struct uffdio_range range = whole_mapping(s, span);
    if (ioctl(k->copier->uffd, UFFDIO_UNREGISTER, &range)) ioctl(k->copier->uffd, UFFDIO_UNREGISTER, &(struct uffdio_range){span->address, span->bytes});
  }
}

static void on_fault(kedge_t *k, uint64_t address) {
  struct snapshot *s = &k->copier->snapshot;
  int64_t start = kdg_now();
  for (uint32_t i = 0; is_guarded(k) && i < s->view.table->spans; i++) {
    const struct span *span = &s->view.spans[i];
    if (address - span->address >= span->bytes) continue;
    struct range r = block_range(span, address / BLOCK);
    /* A thread is blocked in a write to this region, so none is freeing it. */
    struct range trusted = {span->address, span->address + span->bytes};
    uint64_t offset = span->offset + (r.start - span->address), bytes = r.end - r.start, end = span->offset + span->bytes;
    bool overtaken = !kdg_is_secure(s, offset, bytes);
    kdg_secure(k, offset, bytes, trusted);
    if (overtaken) kdg_read_ahead(k, offset + bytes, end, trusted);
    kdg_bar_buffers(k);
    if (is_guarded(k)) lift_around(k, span, address / BLOCK);
    k->copier->stall += kdg_now() - start;
    break;
  }
  wake_page(k, address);
}

void kdg_serve_faults(kedge_t *k) {
  struct uffd_msg m;
  while (k->copier->uffd >= 0 && read(k->copier->uffd, &m, sizeof m) == sizeof m) {
    if (m.event == UFFD_EVENT_PAGEFAULT) on_fault(k, m.arg.pagefault.address);
    else on_change(k, &m);
  }
}
