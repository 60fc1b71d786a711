/* Builds a snapshot's table, and reads a probe's. */
#include "private.h"

#include <sys/file.h>

/* Sets the view's pointers from the header's counts. */
static void locate(struct view *v) {
  v->entries = (struct entry *)(v->table + 1);
  v->spans = (struct span *)(v->entries + v->table->entries);
  v->states = (_Atomic uint32_t *)(v->spans + v->table->spans);
  v->names = (char *)(v->states + v->table->chunks);
}

static uint64_t shared_bytes(const struct table *t) {
  return sizeof *t + t->entries * sizeof(struct entry) + t->spans * sizeof(struct span) + t->chunks * sizeof(uint32_t) + t->name_bytes;
}

static uint32_t blocks_of(const struct span *s) { return (uint32_t)((s->address + s->bytes - 1) / BLOCK - s->address / BLOCK + 1); }

static const struct item *nth_item(const struct attempt *a, size_t i) {
  return i < a->regions->count ? &a->regions->at[i] : &a->files.at[i - a->regions->count];
}

static void fill(struct snapshot *s, const struct attempt *a, const struct span *spans) {
  struct view *v = &s->view;
  for (uint32_t i = 0, name_at = 0; i < v->table->entries; i++) {
    const struct item *item = nth_item(a, i);
    v->entries[i] = (struct entry){item->offset, item->bytes, item->mtime_ns, name_at, (uint16_t)strlen(item->name), i >= a->regions->count, 0, 0};
    name_at = (uint32_t)(stpcpy(v->names + name_at, item->name) + 1 - v->names);
    if (!item->text) continue;
    v->entries[i].description_at = name_at, v->entries[i].description_bytes = (uint32_t)strlen(item->text);
    name_at = (uint32_t)(stpcpy(v->names + name_at, item->text) + 1 - v->names);
  }
  for (uint32_t c = 0; c < v->table->chunks; c++) atomic_init(&v->states[c], DONE);
  for (uint32_t i = 0, block = 0; i < v->table->spans; block += blocks_of(&spans[i++])) {
    v->spans[i] = spans[i];
    s->first_block[i] = block;
    for (uint64_t c = spans[i].offset / CHUNK; c * CHUNK < spans[i].offset + spans[i].bytes; c++) atomic_init(&v->states[c], FREE);
  }
}

/* The regions and files must have their offsets. */
int kdg_new_table(kedge_t *k, struct snapshot *s, struct attempt *a, const struct span *spans, size_t count) {
  struct table header = {.entries = (uint32_t)(a->regions->count + a->files.count), .spans = (uint32_t)count};
  for (size_t i = 0; i < header.entries; i++) {
    const struct item *item = nth_item(a, i);
    header.name_bytes += (uint32_t)(strlen(item->name) + 1 + (item->text ? strlen(item->text) + 1 : 0));
    header.bytes = item->offset + item->bytes;
  }
  header.chunks = (uint32_t)(kdg_up(header.bytes, CHUNK) / CHUNK);
  /* The rank's own notes lie before the side buffers, where no region can cover them. */
  uint64_t notes = kdg_up(shared_bytes(&header), ALIGN), end = notes + count * sizeof *s->first_block;
  for (size_t i = 0; i < count; i++) end += blocks_of(&spans[i]);
  size_t bytes = kdg_up(end, kdg_page()) + (size_t)WORKERS * CHUNK;

  if (!kdg_fits_file_limit(bytes)) return kdg_fail(k, KEDGE_ESYSTEM, "a snapshot needs a file of %zu bytes in memory; raise `ulimit -f`", bytes);
  char *base = MAP_FAILED;
  int fd = a->table_fd = memfd_create("kedge-table", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  if (fd >= 0 && !ftruncate(fd, (off_t)bytes) && !fcntl(fd, F_ADD_SEALS, F_SEAL_SHRINK) && !flock(fd, LOCK_EX))
    base = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (base == MAP_FAILED) return kdg_fail_errno(k, "make the snapshot's table");
  madvise(base, bytes, MADV_DONTFORK);
  mprotect(base + kdg_up(end, kdg_page()), (size_t)WORKERS * CHUNK, PROT_READ); /* as in buffers.c */
  s->view = (struct view){.table = memcpy(base, &header, sizeof header), .bytes = bytes};
  s->first_block = (uint32_t *)(base + notes);
  s->lifted = (unsigned char *)(s->first_block + count);
  locate(&s->view);
  fill(s, a, spans);
  return KEDGE_OK;
}

static bool is_text(const struct view *v, uint64_t at, uint64_t bytes) { return at + bytes < v->table->name_bytes && !v->names[at + bytes]; }

static bool is_whole(struct view *v) {
  if (v->bytes < sizeof *v->table || shared_bytes(v->table) > v->bytes) return false;
  locate(v);
  for (const struct entry *e = v->entries; e < v->entries + v->table->entries; e++) {
    if (!is_text(v, e->name_at, e->name_bytes) || (e->description_bytes && !is_text(v, e->description_at, e->description_bytes))) return false;
    if (e->offset > v->table->bytes || e->bytes > v->table->bytes - e->offset) return false;
  }
  return true;
}

int kdg_read_table(kedge_t *k, struct view *view, int fd) {
  struct stat info;
  void *base = fstat(fd, &info) ? MAP_FAILED : mmap(NULL, (size_t)info.st_size, PROT_READ, MAP_SHARED, fd, 0);
  if (base == MAP_FAILED) return kdg_fail_errno(k, "map the list of saved regions");
  *view = (struct view){.table = base, .bytes = (size_t)info.st_size};
  if (is_whole(view)) return KEDGE_OK;
  kdg_free_table(view);
  return kdg_fail(k, KEDGE_ESYSTEM, "the agent sent a malformed list of regions; use one version of Kedge for both");
}

/* The index of the first span that ends after an offset in the shard. */
uint32_t kdg_span_after(const struct view *v, uint64_t offset) {
  uint32_t low = 0, high = v->table->spans;
  while (low < high) {
    uint32_t middle = (low + high) / 2;
    if (v->spans[middle].offset + v->spans[middle].bytes <= offset) low = middle + 1;
    else high = middle;
  }
  return low;
}

void kdg_free_table(struct view *view) {
  if (view->table) munmap(view->table, view->bytes);
  *view = (struct view){0};
}
