/* Remembers which regions have been freed, if a binding tells of each free. The allocator may have handed
 * that memory out again, and then nothing else shows it. Any thread may free at any time, so nothing here locks. */
#include "internal.h"

enum { WATCH_BITS = 14, WATCH_FREED = 1 };

/* A watch stays in its list for good, so that kedge_note_free may walk the list. Unused ones are taken again. */
struct watch {
  _Atomic uint64_t address; /* 0 if unused; plus WATCH_FREED once it has been freed */
  struct watch *next;
};

static struct watch *_Atomic watches[1 << WATCH_BITS];
static atomic_bool told_of_frees;

static struct watch *_Atomic *watches_of(uint64_t address) { return &watches[address * 0x9e3779b97f4a7c15 >> (64 - WATCH_BITS)]; }

static bool change_watch(struct watch *w, uint64_t from, uint64_t to) { return w->address == from && atomic_compare_exchange_strong(&w->address, &from, to); }

void kedge_note_free(void *ptr) {
  uint64_t address = (uintptr_t)ptr;
  if (!told_of_frees) told_of_frees = true;
  if (!address) return;
  for (struct watch *w = *watches_of(address); w; w = w->next) change_watch(w, address, address | WATCH_FREED);
}

void kdg_unwatch(struct item *region) {
  if (region->watch) region->watch->address = 0;
  region->watch = NULL;
}

/* Forgets any earlier free. Returns false if memory ran out. */
bool kdg_watch(struct item *region) {
  kdg_unwatch(region);
  if (!told_of_frees || !region->bytes || region->address % sizeof(void *)) return true; /* no such allocation starts there */
  struct watch *_Atomic *first = watches_of(region->address), *w = *first;
  while (w && !change_watch(w, 0, region->address)) w = w->next;
  if (!w && (w = calloc(1, sizeof *w))) {
    w->address = region->address;
    while (!atomic_compare_exchange_weak(first, &w->next, w)) continue;
  }
  return (region->watch = w);
}

bool kdg_was_freed(const struct item *region) { return region->watch && region->watch->address & WATCH_FREED; }
