/* The list of protected regions. */
#include "internal.h"

#include <sys/uio.h>

struct item *kdg_find(const struct items *items, const char *name) {
  uint64_t hash = kdg_hash(0, name);
  for (size_t i = 0; name && i < items->count; i++)
    if (items->at[i].hash == hash && !strcmp(items->at[i].name, name)) return &items->at[i];
  return NULL;
}

struct item *kdg_append(struct items *items, const char *name) {
  if (items->count == items->capacity) {
    size_t capacity = items->capacity * 2 + 16;
    struct item *grown = realloc(items->at, capacity * sizeof *grown);
    if (!grown) return NULL;
    items->at = grown, items->capacity = capacity;
  }
  struct item *item = &items->at[items->count];
  *item = (struct item){.name = strdup(name), .hash = kdg_hash(0, name)};
  if (!item->name) return NULL;
  items->count++;
  return item;
}

void kdg_free_items(struct items *items) {
  for (size_t i = 0; i < items->count; i++) free(items->at[i].name);
  free(items->at);
  *items = (struct items){0};
}

/* Finishes the open snapshot's copy of a region, or of all if region is NULL. */
static void secure_region(kedge_t *k, const struct item *region) {
  int64_t start = kdg_now();
  kdg_lock(k);
  if (k->snapshot.view.table) {
    k->stall += kdg_now() - start;
    kdg_release(k, region);
  }
  kdg_unlock(k);
}

static int check_memory(kedge_t *k, const char *name, const struct item *replaced, uint64_t address, uint64_t bytes) {
  if (bytes && (!address || bytes > INT64_MAX || address + bytes < address || !kdg_is_mapped(address, bytes)))
    return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" (%zu bytes at %p) is not all this process's memory; check its pointer and size", name,
                    (size_t)bytes, (void *)kdg_pointer(address));
  for (size_t i = 0; i < k->regions.count; i++) {
    const struct item *other = &k->regions.at[i];
    if (other != replaced && kdg_max(address, other->address) < kdg_min(address + bytes, other->address + other->bytes))
      return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" overlaps region \"%s\"; protect each byte once, or unprotect \"%s\" first", name,
                      other->name, other->name);
  }
  return KEDGE_OK;
}

/* Turns what would be a crash in the copy into an error. */
int kdg_check_access(kedge_t *k, const struct item *region, bool writing) {
  if (!kdg_is_mapped(region->address, region->bytes))
    return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" has been freed or moved; protect it again, or unprotect it", region->name);
  if (!region->bytes || (region->placed && !writing)) return KEDGE_OK;
  char byte;
  struct iovec own = {&byte, 1}, first = {kdg_pointer(region->address), 1};
  bool allowed = process_vm_readv(getpid(), &own, 1, &first, 1, 0) == 1 && (!writing || process_vm_writev(getpid(), &own, 1, &first, 1, 0) == 1);
  if (allowed || errno != EFAULT) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EINVAL, "region \"%s\" cannot be %s; protect ordinary host memory", region->name, writing ? "written" : "read");
}

int kedge_protect(kedge_t *k, const char *name, void *ptr, size_t bytes) {
  int code = kdg_usable(k);
  if (code) return code;
  if (!kdg_is_name(name, MAX_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "a region's name must be 1 to %d bytes of UTF-8, without control characters", MAX_NAME);
  struct item *region = kdg_find(&k->regions, name);
  if (region && region->address == (uintptr_t)ptr && region->bytes == bytes) return KEDGE_OK;
  if ((code = check_memory(k, name, region, (uintptr_t)ptr, bytes))) return code;
  if (region) secure_region(k, region);
  else if (k->regions.count == MAX_ENTRIES) return kdg_fail(k, KEDGE_EINVAL, "a rank can protect %d regions at most; merge some", MAX_ENTRIES);
  else if (!(region = kdg_append(&k->regions, name))) return kdg_fail_errno(k, "remember the region");
  k->region_bytes += kdg_up(bytes, ALIGN) - kdg_up(region->bytes, ALIGN);
  *region = (struct item){.name = region->name, .hash = region->hash, .address = (uintptr_t)ptr, .bytes = bytes};
  kdg_want_huge_pages(k, region);
  kdg_expect(k);
  return KEDGE_OK;
}

static int no_such_region(kedge_t *k, const char *name) {
  return kdg_fail(k, KEDGE_EINVAL, "no region is named \"%s\"; use the name given to kedge_protect", name ? name : "");
}

int kedge_unprotect(kedge_t *k, const char *name) {
  int code = kdg_usable(k);
  if (code) return code;
  struct item *region = kdg_find(&k->regions, name);
  if (!region) return no_such_region(k, name);
  secure_region(k, region);
  k->region_bytes -= kdg_up(region->bytes, ALIGN);
  free(region->name);
  k->regions.count--;
  memmove(region, region + 1, (size_t)(k->regions.at + k->regions.count - region) * sizeof *region);
  return KEDGE_OK;
}

int kedge_before_write(kedge_t *k, const char *name) {
  int code = kdg_usable(k);
  if (code) return code;
  const struct item *region = kdg_find(&k->regions, name);
  if (name && !region) return no_such_region(k, name);
  secure_region(k, region);
  return KEDGE_OK;
}
