/* Finds regions that cannot hold the program's state, although their memory is mapped. No check here can find every one. */
#include "private.h"

#include <time.h>

/* glibc maps each larger allocation by itself, so freeing one leaves a hole that kdg_check_regions finds. */
enum { LARGEST_ON_HEAP = 32 << 20, PROBES = 4, PROBED_IN_PAUSE = 64 };

/* A probe takes microseconds, unless the kernel or the allocator fills what it hands out, as after mlockall. */
#define PROBING_IN_PAUSE (20 * MILLISECOND)

#define TEMPORARY "unprotect a region before it ends"

/* This thread's stack, or nothing if the call comes from a coroutine's. */
static struct range stack_of(const void *call) {
  static _Thread_local uint64_t bottom, top;
  pthread_attr_t attributes;
  if (!top && !pthread_getattr_np(pthread_self(), &attributes)) {
    void *start;
    size_t bytes;
    if (!pthread_attr_getstack(&attributes, &start, &bytes)) bottom = (uintptr_t)start, top = bottom + bytes;
    pthread_attr_destroy(&attributes);
  }
  return (uintptr_t)call < bottom || (uintptr_t)call >= top ? (struct range){0, 0} : (struct range){bottom, top};
}

bool kdg_is_on_own_stack(uint64_t address) {
  const void *call = __builtin_frame_address(0);
  return address >= (uintptr_t)call && address < stack_of(call).end;
}

/* Whatever lies on this thread's stack below the call into Kedge belongs to a function that has returned. */
int kdg_check_frames(kedge_t *k, const void *call) {
  struct range stack = stack_of(call);
  FOR_ITEMS(r, &k->regions->list) {
    bool below = r->bytes && !r->pass && stack.end && r->address >= stack.start && r->address < (uintptr_t)call;
    /* Under `ulimit -s unlimited`, the stack's limit reaches over other mappings. There is a gap before those. */
    if (below && kdg_is_mapped(r->address, (uintptr_t)call - r->address))
      return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" was a local variable of a function that has returned; " TEMPORARY, r->name);
  }
  return KEDGE_OK;
}

/* Where the heap that grows by brk begins: the 47th field. The second, the program's name, may have spaces. */
static uint64_t heap_start(void) {
  static _Atomic uint64_t start;
  char text[2048] = "";
  if (start) return start;
  int fd = open("/proc/self/stat", O_RDONLY | O_CLOEXEC);
  const char *at = read(fd, text, sizeof text - 1) > 0 ? strrchr(text, ')') : NULL;
  kdg_close(&fd);
  for (int field = 2; at && field < 47; field++) at = strchr(at + 1, ' ');
  start = at ? strtoull(at, NULL, 10) : UINT64_MAX;
  return start;
}

/* What the allocator gave for a size. To ask can make it grow the heap and shrink it again, so regions of one size share the answer. */
struct probes {
  uint64_t bytes, addresses[PROBES];
};

/* If the allocator hands out a region's memory, that memory was free. Requests of the same size are the likeliest to get it. */
static bool is_free(const struct item *r, struct probes *last) {
  if (last->bytes != r->bytes) {
    void *volatile probes[PROBES];
    for (int i = 0; i < PROBES; i++) last->addresses[i] = (uintptr_t)(probes[i] = malloc(r->bytes));
    for (int i = PROBES; i--;) free(probes[i]);
    last->bytes = r->bytes;
  }
  bool given = false;
  for (const uint64_t *at = last->addresses; at < last->addresses + PROBES; at++) given |= *at && *at < r->address + r->bytes && r->address < *at + r->bytes;
  return given;
}

static int refuse_freed(kedge_t *k, const struct item *r) {
  kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has been freed; protect it again when it moves, and " TEMPORARY, r->name);
  return kdg_refuse(k, r->name, KEDGE_EINVAL); /* a later call may find the memory in other use */
}

/* By this clock, a busy machine has as many regions probed as an idle one. */
static int64_t thread_time(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * SECOND + t.tv_nsec;
}

/* A pause has time to probe only some of the regions, so they take turns. */
int kdg_check_heap(kedge_t *k, bool pausing) {
  uint64_t start = heap_start(), end = (uintptr_t)sbrk(0);
  struct probes last = {0};
  int64_t began = thread_time();
  for (size_t looked = 0, probed = 0; looked < k->regions->list.count && (!pausing || probed < PROBED_IN_PAUSE); looked++) {
    const struct item *r = &k->regions->list.at[k->regions->next_probed++ % k->regions->list.count];
    if (r->pass || !r->bytes || r->bytes > LARGEST_ON_HEAP || r->address < start || r->address >= end) continue;
    probed++;
    if (is_free(r, &last)) return k->regions->next_probed--, refuse_freed(k, r);
    if (pausing && thread_time() - began > PROBING_IN_PAUSE) break;
  }
  return KEDGE_OK;
}
