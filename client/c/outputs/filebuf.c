/* Finds out whether a stream belongs to a file stream of GNU's C++ library. Nothing in the FILE shows that, so this looks for the object that owns it. */
#include "private.h"

#include <sys/uio.h>

/* The start of std::basic_filebuf, which is part of the ABI of libstdc++.so.6. */
struct gnu_filebuf {
  uintptr_t methods, areas[6], locale;
  pthread_mutex_t lock;
  FILE *stream;
  unsigned char owns_stream;
  _Alignas(void *) unsigned mode;
};
enum { GNU_APPEND = 1, GNU_OUT = 16, GNU_MODES = 128, SEARCHED_PAGES = 256 };

static bool peek(void *to, uint64_t address, size_t bytes) {
  return process_vm_readv(getpid(), &(struct iovec){to, bytes}, 1, &(struct iovec){kdg_pointer(address), bytes}, 1, 0) == (ssize_t)bytes;
}

static bool is_writing_filebuf(uint64_t address) {
  struct gnu_filebuf f;
  return peek(&f, address, sizeof f) && f.owns_stream <= 1 && f.mode < GNU_MODES && f.mode & (GNU_APPEND | GNU_OUT) &&
         !memcmp(&f.lock, (char[sizeof f.lock]){0}, sizeof f.lock) && peek(&(char){0}, f.methods, 1) && peek(&(char){0}, f.locale, 1);
}

struct filebuf_search {
  const struct items *regions; /* which hold no objects, and most of the memory */
  bool fields_too;             /* they have just been listed, so their addresses hold */
  FILE *stream, **words;
  int pagemap;
};

static bool pages_have_filebuf(const struct filebuf_search *s, uint64_t at, uint64_t bytes) {
  if (!peek(s->words, at, bytes)) /* another thread has unmapped some */
    return bytes > kdg_page() && (pages_have_filebuf(s, at, kdg_page()) || pages_have_filebuf(s, at + kdg_page(), bytes - kdg_page()));
  for (size_t i = 0; i < bytes / sizeof *s->words; i++)
    if (s->words[i] == s->stream && is_writing_filebuf(at + i * sizeof *s->words - offsetof(struct gnu_filebuf, stream))) return true;
  return false;
}

/* Only the pages that are in use are read. Where that cannot be told, there may be one. */
static bool piece_has_filebuf(const struct filebuf_search *s, uint64_t at, uint64_t count) {
  const uint64_t present_or_swapped = UINT64_C(3) << 62, page = kdg_page();
  uint64_t states[SEARCHED_PAGES];
  FOR_ITEMS(r, s->regions)
    if ((!r->pass || s->fields_too) && r->address && r->address <= at && at + count * page <= r->address + r->bytes) return false;
  if (pread(s->pagemap, states, count * sizeof *states, (off_t)(at / page * sizeof *states)) != (ssize_t)(count * sizeof *states)) return true;
  for (uint64_t first = 0, end = 0; first < count; first = ++end) {
    while (end < count && states[end] & present_or_swapped) end++;
    if (end > first && pages_have_filebuf(s, at + first * page, (end - first) * page)) return true;
  }
  return false;
}

bool kdg_may_have_filebuf(const kedge_t *k, FILE *stream) {
  struct filebuf_search s = {kdg_regions(k), kdg_is_pausing(k), stream, malloc(SEARCHED_PAGES * kdg_page()), open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC)};
  FILE *maps = fopen("/proc/self/maps", "re");
  char *line = NULL, *rest;
  size_t capacity = 0;
  bool may = !s.words || !maps || !peek(s.words, (uintptr_t)&s, sizeof s);
  while (!may && getline(&line, &capacity, maps) > 0) {
    uint64_t at = strtoull(line, &rest, 16), end = strtoull(rest + 1, &rest, 16);
    for (; !may && at < end && !strncmp(rest, " rw", 3) && rest[4] == 'p'; at += SEARCHED_PAGES * kdg_page())
      may = piece_has_filebuf(&s, at, kdg_min(SEARCHED_PAGES, (end - at) / kdg_page()));
  }
  may = may || !feof(maps);
  if (maps) fclose(maps);
  free(line), free(s.words), kdg_close(&s.pagemap);
  return may;
}
