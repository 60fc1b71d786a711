/* What several ranks have written together may be too much for one to hold, so each holds an equal share of its bytes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <unistd.h>

#include "own.h"

/* Less stays with one rank. Two that put a file back never write to one page or stripe. */
enum { SHARE_UNIT = 4 << 20 };

struct part {
  int64_t offset, bytes;
  struct file file;
  char name[KEY_BYTES + 24]; /* in the checkpoint */
};

static struct part part_of(const char *line) {
  struct part p = {0};
  int file_at = 0;
  sscanf(line, "part %" SCNd64 " %" SCNd64 " %n", &p.offset, &p.bytes, &file_at);
  p.file = dataset_parse_file(line + file_at);
  snprintf(p.name, sizeof p.name, p.bytes == p.file.bytes ? "%s" : "%s@%016" PRId64, p.file.key, p.offset);
  return p;
}

static int64_t whole_units(int64_t bytes) { return (bytes + SHARE_UNIT - 1) / SHARE_UNIT * SHARE_UNIT; }

/* Where a file that begins at `start` among all the bytes is parted for a share that begins at `edge`. */
static int64_t parted_at(int64_t edge, int64_t start, int64_t bytes) {
  int64_t offset = edge > start ? whole_units(edge - start) : 0;
  return offset < bytes ? offset : bytes;
}

static bool take_share(struct dataset *d, const struct dataset *all) {
  int size;
  int64_t total = 0, start = 0;
  MPI_Comm_size(dropin.comm, &size);
  FOR_EACH_FILE(f, all) total += f.bytes;
  int64_t share = whole_units(total / size + 1);
  FOR_EACH_FILE(f, all) {
    int64_t from = parted_at(share * dropin.rank, start, f.bytes), to = parted_at(share * (dropin.rank + 1), start, f.bytes);
    if (from < to && !add_string(&d->parts, "part %" PRId64 " %" PRId64 " %s", from, to - from, f.line)) return false;
    start += f.bytes;
  }
  return true;
}

/* Collective: the sorted hashes of the files of which some rank has a part that passes the test. */
static bool list_parted(const struct dataset *d, bool (*test)(const struct part *), struct list *files) {
  struct list mine = {0};
  bool ok = true;
  FOR_EACH_STRING(line, d->parts) {
    struct part p = part_of(line);
    if (!test || test(&p)) ok = ok && list_add(&mine, &(uint64_t){hash_of(p.file.key)}, sizeof(uint64_t));
  }
  return list_share_hashes(&mine, ok, files);
}

bool spread_files(struct dataset *d, const struct list *slots) {
  struct list mine = {0}, all = {0};
  bool ok = true;
  FOR_EACH_FILE(f, d)
    if (S_ISREG(f.mode) && list_find(slots, f.slot, sizeof f.slot)) ok = ok && list_add(&mine, f.line, strlen(f.line) + 1);
  ok = dropin_everywhere(ok) && list_share(&mine, &all, true) && dropin_everywhere(take_share(d, &(struct dataset){.files = {all.at, all.bytes}}));
  list_clear(&mine);
  list_clear(&all);
  return ok && list_parted(d, NULL, &d->spread);
}

bool is_spread(const struct dataset *d, const struct file *f) { return list_find(&d->spread, hash_of(f->key), sizeof(uint64_t)); }

bool spread_hand_over(const struct dataset *d) {
  char staged[SCR_MAX_FILENAME], held[PATH_MAX];
  FOR_EACH_STRING(line, d->parts) {
    struct part p = part_of(line);
    if (!staged_path(d, &p.file, staged) || !dropin_ok(kedge_write_path(dropin.kedge, p.name, held, sizeof held)) ||
        !dropin_copy_range(staged, p.offset, held, O_CREAT | O_TRUNC, 0, p.bytes))
      return false;
  }
  return true;
}

static bool differs(const struct part *p) {
  char held[PATH_MAX], own[SCR_MAX_FILENAME];
  return !own_path(p->file.key, own) || kedge_read_path(dropin.kedge, p->name, held, sizeof held) != KEDGE_OK ||
         dropin_compare(held, own, p->offset) == OTHER_BYTES;
}

bool spread_compare(struct dataset *d) { return !d->shared || (list_parted(d, NULL, &d->spread) && list_parted(d, differs, &d->differing)); }

bool spread_fill(const struct dataset *d, const struct list *wanted) {
  char staged[SCR_MAX_FILENAME], held[PATH_MAX];
  FOR_EACH_STRING(line, d->parts) {
    struct part p = part_of(line);
    struct stat info;
    if (!list_find(wanted, hash_of(p.file.key), sizeof(uint64_t))) continue;
    if (!staged_path(d, &p.file, staged) || !dropin_ok(kedge_read_path(dropin.kedge, p.name, held, sizeof held))) return false;
    if (stat(held, &info) == 0 && info.st_size != p.bytes) return dropin_fail("%s has another size than was saved; correct the export that it came from", p.name);
    if (!dropin_copy_range(held, 0, staged, 0, p.offset, p.bytes) || !dropin_sync(staged)) return false;
  }
  return true;
}
