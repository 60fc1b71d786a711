/* The list, in the prefix, of the checkpoints whose files are at their own paths. It tells a file
 * that a user has changed from one that a later checkpoint has replaced. Each line is "placing TOKEN"
 * or "placed TOKEN". A line that is lost only makes a checkpoint count as not placed. */
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>

#include "dataset.h"

static const char *const WORDS[] = {[PLACING] = "placing", [PLACED] = "placed"};

static bool write_line(const char *path, uint64_t token, enum placement placement, bool overwrites) {
  FILE *list = fopen(path, overwrites ? "we" : "ae");
  bool ok = list && fprintf(list, "%s %" PRIx64 "\n", WORDS[placement], token) > 0;
  if (list && fclose(list) != 0) ok = false;
  return ok ? dropin_sync(path) : dropin_fail("write %s: %m", path);
}

bool placed_note(uint64_t token, enum placement placement, bool overwrites) {
  char path[SCR_MAX_FILENAME];
  return dropin_everywhere(dropin.rank != 0 || (own_path("prefix/" PLACED_LIST, path) && dropin_make_parents(path) &&
                                                write_line(path, token, placement, overwrites)));
}

static bool read_lines(uint64_t token, int *placement) {
  char path[SCR_MAX_FILENAME], line[64], word[16];
  if (!own_path("prefix/" PLACED_LIST, path)) return false;
  FILE *list = fopen(path, "re");
  if (!list) return errno == ENOENT || dropin_fail("read %s: %m", path);
  for (uint64_t listed; fgets(line, sizeof line, list);)
    if (sscanf(line, "%15s %" SCNx64, word, &listed) == 2 && (!token || listed == token))
      *placement = strcmp(word, WORDS[PLACED]) ? PLACING : PLACED;
  bool ok = !ferror(list) || dropin_fail("read %s: %m", path);
  fclose(list);
  return ok;
}

bool placed_read(uint64_t token, enum placement *placement) {
  int found = NOT_PLACED;
  bool ok = dropin_everywhere(dropin.rank != 0 || read_lines(token, &found));
  MPI_Bcast(&found, 1, MPI_INT, 0, dropin.comm);
  *placement = found;
  return ok;
}
