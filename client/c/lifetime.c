/* Finds regions that cannot hold the program's state, although their memory is mapped. No check here can find every one. */
#include "internal.h"

/* glibc maps each larger allocation by itself, so freeing one leaves a hole that kdg_check_regions finds. */
enum { LARGEST_ON_HEAP = 32 << 20, PROBES = 4, PROBED_IN_PAUSE = 64 };
/* Records are searched in pieces. A pause has time for a first record's two ends, and a few milliseconds' worth besides. */
enum { SEARCHED_PIECE = 4 << 10, END_BYTES = 64 << 10, SEARCHED_IN_PAUSE = 8 << 20 };

#define TEMPORARY "unprotect a region before it ends. In Fortran, pass it through a pointer dummy, since any other may get a copy"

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

/* Whatever lies on this thread's stack below the call into Kedge belongs to a function that has returned. */
int kdg_check_frames(kedge_t *k, const void *call) {
  struct range stack = stack_of(call);
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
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
  return start = at ? strtoull(at, NULL, 10) : UINT64_MAX;
}

/* If the allocator hands out a region's memory, that memory was free. Requests of the same size are the likeliest to get it. */
static bool is_free(const struct item *r) {
  void *volatile probes[PROBES];
  bool given = false;
  for (int i = 0; i < PROBES; i++) {
    uint64_t address = (uintptr_t)(probes[i] = malloc(r->bytes));
    given |= address && address < r->address + r->bytes && r->address < address + r->bytes;
  }
  for (int i = PROBES; i--;) free(probes[i]);
  return given;
}

static int refuse_freed(kedge_t *k, const struct item *r) {
  kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has been freed; protect it again when it moves, as a Fortran allocatable array may in any assignment "
           "to all of it or to a type that holds it, and " TEMPORARY, r->name);
  return kdg_refuse(k, r->name, KEDGE_EINVAL); /* a later call may find the memory in other use */
}

/* A pause has time to probe only some of the regions, so they take turns. */
int kdg_check_heap(kedge_t *k, bool pausing) {
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++)
    if (kdg_was_freed(r)) return refuse_freed(k, r);
  uint64_t start = heap_start(), end = (uintptr_t)sbrk(0);
  for (size_t looked = 0, probed = 0; looked < k->regions.count && (!pausing || probed < PROBED_IN_PAUSE); looked++) {
    const struct item *r = &k->regions.at[k->next_probed++ % k->regions.count];
    if (r->pass || !r->bytes || r->bytes > LARGEST_ON_HEAP || r->address < start || r->address >= end) continue;
    probed++;
    if (!is_free(r)) continue;
    k->next_probed--;
    return refuse_freed(k, r);
  }
  return KEDGE_OK;
}

/* How gfortran, from version 8, keeps an allocatable or pointer array. Its dimensions follow. */
struct fortran_array {
  uint64_t address, offset, element_bytes;
  int32_t version;
  uint8_t rank, type;
  int16_t attribute;
  uint64_t span;
};
struct fortran_dimension {
  int64_t stride, lower, upper;
};
enum { LARGEST_RANK = 15, LARGEST_DESCRIPTOR = sizeof(struct fortran_array) + LARGEST_RANK * sizeof(struct fortran_dimension) };

/* An address alone could be padding, or a number. A whole descriptor whose fields agree is neither. */
static bool is_fortran_array(const char *at, uint64_t room) {
  struct fortran_array a;
  struct fortran_dimension d;
  if (room < sizeof a) return false;
  memcpy(&a, at, sizeof a);
  if (a.version || !a.rank || a.rank > LARGEST_RANK || !a.type || !a.element_bytes || a.element_bytes > INT32_MAX) return false;
  if (room < sizeof a + a.rank * sizeof d) return false;
  for (int i = 0; i < a.rank; i++) {
    memcpy(&d, at + sizeof a + i * sizeof d, sizeof d);
    if (!d.stride || d.upper < d.lower) return false;
    a.offset += (uint64_t)d.stride * (uint64_t)d.lower;
  }
  return !a.offset && a.address < INT64_MAX && a.address >= kdg_page() && kdg_is_mapped(a.address, 1);
}

/* The size of a region's records, or 0 if it has none that can be searched. */
static uint64_t record_bytes(const struct item *r, struct range frames) {
  /* The parts of a local record that are not set yet hold the descriptors that earlier calls have left there. */
  if (r->pass || (r->address >= frames.start && r->address < frames.end)) return 0;
  struct value type = kdg_value(r->text, "type=|V");
  uint64_t bytes = type.bytes ? kdg_min(strtoull(type.text, NULL, 10), r->bytes) : 0;
  return bytes < sizeof(struct fortran_array) + sizeof(struct fortran_dimension) ? 0 : bytes;
}

/* No component lies across the end of a record. */
static bool has_array_across(const struct item *r, uint64_t end) {
  for (uint64_t back = sizeof(uint64_t); back <= end && back < LARGEST_DESCRIPTOR; back += sizeof(uint64_t)) {
    const char *start = kdg_pointer(r->address + end - back);
    if (is_fortran_array(start, r->bytes - end + back) && !is_fortran_array(start, back)) return true;
  }
  return false;
}

/* Records that are not in use may hold what an earlier allocation left. Only proof of that, in a record or next to it, excuses its descriptor. */
static bool is_component(const struct item *r, uint64_t record, uint64_t at) {
  if (!is_fortran_array(kdg_pointer(r->address + at), record - at % record)) return false;
  for (uint64_t index = at / record, end = index - 1; index && end <= index + 2 && end * record < r->bytes; end++)
    if (has_array_across(r, end * record)) return false;
  return true;
}

static bool piece_has_array(const struct item *r, uint64_t record, uint64_t start) {
  for (uint64_t at = start; at < start + SEARCHED_PIECE && at + sizeof(struct fortran_array) <= r->bytes; at += sizeof(uint64_t))
    if (is_fortran_array(kdg_pointer(r->address + at), r->bytes - at) && is_component(r, record, at)) return true;
  return false;
}

/* If a pause has no time for all of the records, it takes evenly spaced pieces, and the next call takes others. The regions must be readable. */
int kdg_check_records(kedge_t *k, bool pausing) {
  const void *call = __builtin_frame_address(0);
  struct range frames = {(uintptr_t)call, stack_of(call).end};
  uint64_t total = 0;
  for (const struct item *r = k->regions.at; pausing && r < k->regions.at + k->regions.count; r++) total += record_bytes(r, frames) ? r->bytes : 0;
  uint64_t turns = total / SEARCHED_IN_PAUSE + 1;
  for (const struct item *r = k->regions.at; r < k->regions.at + k->regions.count; r++) {
    uint64_t record = record_bytes(r, frames);
    for (uint64_t at = 0; record && at < r->bytes; at += SEARCHED_PIECE) {
      /* A large record's descriptors mostly lie before or after its fixed arrays. */
      bool at_end = at < record && (at < END_BYTES || at + SEARCHED_PIECE + END_BYTES > record);
      if ((at_end || (at / SEARCHED_PIECE + k->calls) % turns == 0) && piece_has_array(r, record, at))
        return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has an allocatable or pointer component, whose values a checkpoint would lack; "
                        "unprotect it, and protect its components one by one", r->name);
    }
  }
  return KEDGE_OK;
}
