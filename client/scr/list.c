#include <stdlib.h>

#include "dataset.h"

bool list_add(struct list *list, const void *items, size_t bytes) {
  if (list->bytes + bytes > list->room) {
    size_t room = 2 * (list->bytes + bytes);
    char *grown = realloc(list->at, room);
    if (!grown) return dropin_no_memory();
    list->at = grown, list->room = room;
  }
  if (bytes) memcpy(list->at + list->bytes, items, bytes);
  list->bytes += bytes;
  return true;
}

void list_clear(struct list *list) {
  free(list->at);
  *list = (struct list){0};
}

static int by_hash(const void *a, const void *b) {
  uint64_t x = *(const uint64_t *)a, y = *(const uint64_t *)b;
  return (x > y) - (x < y);
}

void list_sort(struct list *list, size_t item_bytes) {
  if (list->bytes) qsort(list->at, list->bytes / item_bytes, item_bytes, by_hash);
}

void *list_find(const struct list *list, uint64_t hash, size_t item_bytes) {
  return list->bytes ? bsearch(&hash, list->at, list->bytes / item_bytes, item_bytes, by_hash) : NULL;
}

bool list_share(const struct list *mine, struct list *all, bool to_every_rank) {
  int size;
  MPI_Comm_size(dropin.comm, &size);
  uint64_t total = mine->bytes;
  MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_UINT64_T, MPI_SUM, dropin.comm);
  if (total > INT_MAX) return dropin_tell("the job has too many files to list");
  size_t room = to_every_rank || dropin.rank == 0 ? total : 0;
  int bytes = (int)mine->bytes, *counts = calloc(2 * (size_t)size, sizeof *counts);
  *all = (struct list){malloc(room + 1), room, room};
  bool ok = dropin_everywhere((counts && all->at) || dropin_no_memory());
  if (ok) {
    int *offsets = counts + size;
    MPI_Gather(&bytes, 1, MPI_INT, counts, 1, MPI_INT, 0, dropin.comm);
    for (int rank = 1; rank < size; rank++) offsets[rank] = offsets[rank - 1] + counts[rank - 1];
    MPI_Gatherv(mine->at, bytes, MPI_BYTE, all->at, counts, offsets, MPI_BYTE, 0, dropin.comm);
    if (to_every_rank) MPI_Bcast(all->at, (int)total, MPI_BYTE, 0, dropin.comm);
  } else {
    list_clear(all);
  }
  free(counts);
  return ok;
}

bool list_share_hashes(struct list *mine, bool ok, struct list *all) {
  list_clear(all);
  ok = dropin_everywhere(ok) && list_share(mine, all, true);
  list_clear(mine);
  list_sort(all, sizeof(uint64_t));
  return ok;
}
