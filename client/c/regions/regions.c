/* The list of protected regions, and whether it is fit for a checkpoint or a restore. */
#include "private.h"

#include <sys/uio.h>

struct regions *kdg_new_regions(void) { return calloc(1, sizeof(struct regions)); }

void kdg_free_regions(struct regions *r) {
  if (r) kdg_free_items(&r->list), kdg_free_items(&r->refused), kdg_free_items(&r->saved.items), kdg_free_items(&r->saved.arrays);
  if (r) kdg_free_items(&r->unfilled), kdg_free_items(&r->loaded), kdg_free_items(&r->unloaded);
  free(r);
}

const struct items *kdg_regions(const kedge_t *k) { return &k->regions->list; }

struct item *kdg_add_field(kedge_t *k, const char *name) { return kdg_add(&k->regions->list, name); }

void kdg_remove_field(kedge_t *k, const struct item *field) {
  kdg_resize_region(k, field->bytes, 0);
  kdg_remove(&k->regions->list, field->name);
}

/* Turns what would be a crash in the copy into an error. */
static int check_access(kedge_t *k, const struct item *region, bool writing, struct range *mapped) {
  if (!kdg_is_next_mapped(mapped, region->address, region->bytes))
    return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has been freed or moved; protect it again, or unprotect it", region->name);
  if (!region->bytes || (region->placed && !writing)) return KEDGE_OK;
  char byte;
  struct iovec own = {&byte, 1}, first = {kdg_pointer(region->address), 1};
  bool allowed = process_vm_readv(getpid(), &own, 1, &first, 1, 0) == 1 && (!writing || process_vm_writev(getpid(), &own, 1, &first, 1, 0) == 1);
  if (allowed || errno != EFAULT) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" cannot be %s; protect ordinary host memory", region->name, writing ? "written" : "read");
}

static int by_overlap(const void *a, const void *b) {
  const struct range *x = a, *y = b;
  return (x->start >= y->end) - (x->end <= y->start);
}

/* Finds a region with a page, such as a guard page, that may not be read or written. */
static int check_permissions(kedge_t *k, bool writing) {
  bool any = false;
  FOR_ITEMS(r, &k->regions->list) any |= !r->pass;
  FILE *maps = any ? fopen("/proc/self/maps", "re") : NULL;
  if (!maps) return KEDGE_OK;
  struct range *barred = NULL;
  size_t count = 0, capacity = 0;
  char *line = NULL, *at;
  while (getline(&line, &capacity, maps) > 0) {
    uint64_t start = strtoull(line, &at, 16), end = strtoull(at + 1, &at, 16);
    if (at[1] == 'r' && (!writing || at[2] == 'w')) continue;
    if (!kdg_add_range(&barred, &count, (struct range){start, end})) break;
  }
  free(line);
  fclose(maps);
  int code = KEDGE_OK;
  for (const struct item *r = k->regions->list.at; !code && count && r < k->regions->list.at + k->regions->list.count; r++)
    if (r->bytes && !r->pass && bsearch(&(struct range){r->address, r->address + r->bytes}, barred, count, sizeof *barred, by_overlap))
      code = kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has pages that cannot be %s; protect only the memory around them", r->name, writing ? "written" : "read");
  free(barred);
  return code;
}

static int by_address(const void *a, const void *b) {
  uint64_t x = (*(const struct item *const *)a)->address, y = (*(const struct item *const *)b)->address;
  return (x > y) - (x < y);
}

/* Not judged at kedge_protect, since names that trade places overlap until the last has moved. */
static int check_overlap(kedge_t *k) {
  if (k->regions->disjoint) return KEDGE_OK;
  const struct item **sorted = calloc(k->regions->list.count + 1, sizeof *sorted);
  if (!sorted) return kdg_fail_errno(k, "sort the regions");
  size_t count = 0;
  for (size_t i = 0; i < k->regions->list.count; i++)
    if (k->regions->list.at[i].bytes && !k->regions->list.at[i].pass) sorted[count++] = &k->regions->list.at[i];
  qsort(sorted, count, sizeof *sorted, by_address);
  int code = KEDGE_OK;
  for (size_t i = 1; !code && i < count; i++)
    if (sorted[i]->address < sorted[i - 1]->address + sorted[i - 1]->bytes)
      code = kdg_fail(k, KEDGE_EINVAL, "region \"%s\" overlaps region \"%s\"; protect each byte once, and after a swap protect every name again",
                      sorted[i]->name, sorted[i - 1]->name);
  free(sorted);
  k->regions->disjoint = !code;
  return code;
}

int kdg_check_regions(kedge_t *k, bool writing) {
  const struct item *failed = k->regions->refused.at;
  if (k->regions->refused.count)
    return kdg_fail(k, KEDGE_EINVAL, "the last kedge_protect of \"%.255s\" failed (%s); protect it again, or unprotect it", failed->name,
                    failed->text ? failed->text : "no memory");
  int code = check_overlap(k);
  struct range mapped = {0, 0};
  for (size_t i = 0; !code && i < k->regions->list.count; i++)
    if (!k->regions->list.at[i].pass) code = check_access(k, &k->regions->list.at[i], writing, &mapped);
  return code ? code : check_permissions(k, writing);
}

/* Remembers that a protect failed with k->error, so that no checkpoint goes on without the region. Returns code. */
int kdg_refuse(kedge_t *k, const char *name, int code) {
  struct item *failed = kdg_add(&k->regions->refused, name ? name : "");
  if (!failed) return k->broken = code;
  free(failed->text);
  failed->text = strdup(k->error);
  return code;
}

void kdg_forget_refusal(kedge_t *k, const char *name) { kdg_remove(&k->regions->refused, name); }

int kedge_refuse(kedge_t *k, const char *name, const char *problem) {
  int code = kdg_usable(k);
  return code ? code : kdg_refuse(k, name, kdg_fail(k, KEDGE_EINVAL, "region \"%.255s\" %s", name ? name : "", problem ? problem : "was refused"));
}

static int move_region(kedge_t *k, struct item *region, const char *name, uint64_t address, uint64_t bytes) {
  if (bytes && (!address || bytes > INT64_MAX || address + bytes < address || !kdg_is_mapped(address, bytes)))
    return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" (%zu bytes at %p) is not all this process's memory; check its pointer and size", name,
                    (size_t)bytes, (void *)kdg_pointer(address));
  if (!region && k->regions->list.count == MAX_ENTRIES) return kdg_fail(k, KEDGE_EINVAL, "a rank can protect %d regions at most; merge some", MAX_ENTRIES);
  if (!region && !(region = kdg_add(&k->regions->list, name))) return kdg_fail_errno(k, "remember the region");
  if (region->placed) kdg_secure_region(k, region, AS_A_STALL);
  bool resized = bytes != region->bytes;
  kdg_resize_region(k, region->bytes, bytes);
  region->address = address, region->bytes = bytes;
  region->placed = k->regions->disjoint = false;
  /* Names that trade places at every step bring no new memory. */
  if (!resized) return KEDGE_OK;
  region->collapses = 0;
  kdg_want_huge_pages(k, region);
  kdg_expect(k);
  return KEDGE_OK;
}

static int set_region(kedge_t *k, const char *name, uint64_t address, uint64_t bytes, const char *description) {
  if (!kdg_is_name(name, MAX_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "a region's name must be 1 to %d bytes of UTF-8, without control characters", MAX_NAME);
  struct item *region = kdg_find(&k->regions->list, name);
  if (region && region->pass) return kdg_fail(k, KEDGE_EINVAL, "\"%s\" names both a field and a protected region or an output; rename one", name);
  int code = region && region->address == address && region->bytes == bytes ? KEDGE_OK : move_region(k, region, name, address, bytes);
  if (code) return code;
  region = kdg_find(&k->regions->list, name);
  free(region->text);
  region->text = description ? strdup(description) : NULL;
  return description && !region->text ? kdg_fail_errno(k, "remember the region") : KEDGE_OK;
}

/* description is NULL for plain bytes. */
int kdg_protect(kedge_t *k, const char *name, uint64_t address, uint64_t bytes, const char *description) {
  int code = set_region(k, name, address, bytes, description);
  if (code) return kdg_refuse(k, name, code);
  kdg_remove(&k->regions->refused, name);
  return KEDGE_OK;
}

int kedge_protect(kedge_t *k, const char *name, void *ptr, size_t bytes) {
  int code = kdg_usable(k);
  return code ? code : kdg_protect(k, name, (uintptr_t)ptr, bytes, NULL);
}

static int no_such_region(kedge_t *k, const char *name) {
  return kdg_fail(k, KEDGE_EINVAL, "no region is named \"%s\"; use the name given to kedge_protect", name);
}

int kdg_unprotect(kedge_t *k, const char *name) {
  struct item *region = kdg_find(&k->regions->list, name);
  if (region && region->pass) return kdg_fail(k, KEDGE_EINVAL, "\"%s\" is a field; to leave it out of a save, do not name it", name);
  if (region && region->placed) kdg_secure_region(k, region, PATIENTLY);
  if (region) kdg_resize_region(k, region->bytes, 0);
  int found = kdg_remove(&k->regions->list, name) + kdg_remove(&k->regions->refused, name) + kdg_waive(k, name) + kdg_forget_path(k, name);
  return found ? KEDGE_OK : no_such_region(k, name);
}

int kedge_before_write(kedge_t *k, const char *name) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions->list, name);
  if (name && !region) return no_such_region(k, name);
  kdg_secure_region(k, region, AS_A_STALL);
  return KEDGE_OK;
}
