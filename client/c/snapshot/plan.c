/* Chooses a snapshot's mode, and the memory that is copied chunk by chunk. */
#include "private.h"

#include <sys/ioctl.h>

/* Anything smaller is quicker to copy than to protect. */
enum { LEAST_GUARDED = 128 << 10 };
/* Each guard can split a mapping twice, and the program needs the rest of the kernel's usual 65,530. Further regions are copied. */
enum { MOST_GUARDS = 8192 };

/* PAGEMAP_SCAN's arguments, from Linux 6.7's linux/fs.h. */
struct page_scan {
  uint64_t size, flags, start, end, walk_end, vec, vec_len, max_pages;
  uint64_t category_inverted, category_mask, category_anyof_mask, return_mask;
};
struct page_run {
  uint64_t start, end, categories;
};
enum { HUGE_CATEGORY = 1 << 6 };

/* To protect and lift a small page costs about as much as to copy it. So cow
 * pays only if at least three quarters of the whole blocks are huge pages. */
static bool is_mostly_huge(int pagemap, struct range r) {
  uint64_t start = kdg_up(r.start, BLOCK), end = kdg_down(r.end, BLOCK), small = 0;
  if (start >= end) return false;
  uint64_t allowed = (end - start) / 4;
  while (start < end && small <= allowed) {
    struct page_run run;
    struct page_scan scan = {.size = sizeof scan, .start = start, .end = end, .vec = (uintptr_t)&run, .vec_len = 1};
    scan.category_inverted = scan.category_mask = scan.return_mask = HUGE_CATEGORY;
    scan.max_pages = 1; /* one small page tells for its whole block */
    int found = ioctl(pagemap, _IOWR('f', 16, struct page_scan), &scan);
    if (found <= 0) break; /* an older kernel cannot tell: count on the helper's collapse */
    small += BLOCK;
    start = kdg_down(run.start, BLOCK) + BLOCK;
  }
  return small <= allowed;
}

/* The longest run of a region's whole pages in private memory. */
static struct range guardable(const struct item *region, const struct range *memory, size_t count) {
  struct range best = {0, 0};
  uint64_t first = kdg_up(region->address, kdg_page()), last = kdg_down(region->address + region->bytes, kdg_page());
  for (size_t i = 0; i < count; i++) {
    struct range r = {kdg_max(first, memory[i].start), kdg_min(last, memory[i].end)};
    if (r.start < r.end && r.end - r.start > best.end - best.start) best = r;
  }
  return best;
}

/* A save by value guards each field in its call, and copies the few regions beside them at its start. */
static uint64_t bytes_to_guard(const struct attempt *a, const struct item *region) {
  return region->address && (region->pass || !a->by_value) ? region->bytes : 0;
}

static int span_by_address(const void *a, const void *b) {
  uint64_t x = ((const struct span *)a)->address, y = ((const struct span *)b)->address;
  return (x > y) - (x < y);
}

static int span_by_offset(const void *a, const void *b) {
  uint64_t x = ((const struct span *)a)->offset, y = ((const struct span *)b)->offset;
  return (x > y) - (x < y);
}

/* Fields may share memory, and a page can have only one guard. Returns the bytes that are left. */
static uint64_t drop_shared_spans(struct span *spans, size_t *count) {
  size_t kept = 0;
  uint64_t end = 0, bytes = 0;
  qsort(spans, *count, sizeof *spans, span_by_address);
  for (size_t i = 0; i < *count; i++)
    if (spans[i].address >= end) end = spans[i].address + spans[i].bytes, bytes += spans[i].bytes, spans[kept++] = spans[i];
  qsort(spans, *count = kept, sizeof *spans, span_by_offset);
  return bytes;
}

/* Returns false if cow is unsafe. It may be safe and find nothing to guard. */
static bool plan_cow(kedge_t *k, const struct attempt *a, struct span *spans, size_t *count) {
  kdg_lock(k);
  /* A void closes the guard, and auto then goes on with copies. */
  if (k->copier->uffd < 0 && k->wanted == COW) k->copier->reopened = true, kdg_open_guard(k), kdg_wake(k);
  bool safe = k->copier->uffd >= 0;
  strcpy(k->copier->mode_reason, k->copier->no_cow);
  kdg_unlock(k);
  if (!safe) return false;
  uint64_t least = k->wanted == COW ? LEAST_GUARDED : BLOCK, largest = 0;
  for (size_t i = 0; i < a->regions->count; i++) largest = kdg_max(largest, bytes_to_guard(a, &a->regions->at[i]));
  strcpy(k->copier->mode_reason, "no region is large, private memory, which alone is worth write-protecting");
  if (largest < least && k->wanted == AUTO) return true;

  struct range *memory = NULL;
  size_t ranges = 0;
  safe = kdg_cow_is_safe(&memory, &ranges, k->copier->mode_reason);
  int pagemap = open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
  for (struct item *region = a->regions->at; safe && *count < MOST_GUARDS && region < a->regions->at + a->regions->count; region++) {
    struct range r = bytes_to_guard(a, region) < least ? (struct range){0, 0} : guardable(region, memory, ranges);
    if (r.end - r.start < least) continue;
    if (!is_mostly_huge(pagemap, r)) {
      kdg_want_huge_pages(k, region);
      strcpy(k->copier->mode_reason, "the regions are not on huge pages yet, and small pages cost more to write-protect than to copy");
      if (k->wanted == AUTO) continue;
    }
    spans[(*count)++] = (struct span){r.start, region->offset + (r.start - region->address), r.end - r.start};
  }
  kdg_close(&pagemap);
  free(memory);
  uint64_t guarded = drop_shared_spans(spans, count);
  if (guarded)
    snprintf(k->copier->mode_reason, sizeof k->copier->mode_reason, "%d%% of the bytes are write-protected",
             (int)((guarded * 100 + k->copier->region_bytes / 2) / k->copier->region_bytes));
  return safe;
}

/* Sets the mode and its reason. The regions must have their offsets. The caller frees *spans. */
int kdg_plan(kedge_t *k, const struct attempt *a, struct span **spans, size_t *count) {
  if (!(*spans = calloc(a->regions->count + 1, sizeof **spans))) return kdg_fail_errno(k, "plan the snapshot");
  if (a->flags & KEDGE_DEFERRED && k->wanted == AUTO) {
    k->copier->mode = DEFERRED;
    strcpy(k->copier->mode_reason, "the call passed KEDGE_DEFERRED");
  } else if (a->flags & KEDGE_REQUIRED && k->wanted == AUTO) {
    /* Programs free their arrays after their last checkpoint, which would void a cow. */
    k->copier->mode = COPY;
    strcpy(k->copier->mode_reason, "the call passed KEDGE_REQUIRED, so it must hold whatever the program does next");
  } else {
    bool safe = plan_cow(k, a, *spans, count);
    k->copier->mode = *count ? COW : COPY;
    if (!safe && k->wanted == COW) return kdg_fail(k, KEDGE_EUNSAFE, "KEDGE_SNAPSHOT is cow, but %s; use auto or copy", k->copier->mode_reason);
  }
  if (k->copier->mode == COW || a->by_value) return KEDGE_OK;
  FOR_ITEMS(region, a->regions) {
    /* A step counter is copied in the call, in case it is not announced like a field. */
    if (k->copier->mode == DEFERRED && region->bytes <= kdg_page()) continue;
    if (k->copier->mode == DEFERRED) kdg_want_huge_pages(k, region);
    if (region->bytes) (*spans)[(*count)++] = (struct span){region->address, region->offset, region->bytes};
  }
  return KEDGE_OK;
}
