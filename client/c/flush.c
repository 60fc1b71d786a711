/* Lets a binding flush the program's outputs. gfortran's library tells nobody of a write that fails, so the length is checked too. */
#include "history.h"
#include "survey.h"

struct flushing {
  kedge_t *k;
  struct items paths; /* by which the program writes; each item's offset is the output's index */
  int64_t (*flush)(const char *path, const char *name);
};

static void flush_if_output(void *flushing, const char *real, int fd) {
  const struct flushing *f = flushing;
  const struct item *path = kdg_find(&f->paths, real);
  if (!path || (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) return;
  const struct item *output = &f->k->outputs.at[path->offset];
  struct berth *b = kdg_berth_of(f->k, output);
  struct stat info;
  int64_t bytes = f->flush(real, b->fed ? output->name : real);
  if (bytes >= 0 && !b->flushed) b->flushed = true;
  if (bytes > 0 && !fstat(fd, &info) && info.st_size < bytes) f->k->survey->unwritten = b->name;
}

void kedge_flush_outputs(kedge_t *k, int64_t (*flush)(const char *path, const char *name)) {
  if (!k || k->forked || k->broken || !k->survey || kdg_is_saving(k) || kedge_is_loading(k)) return;
  struct flushing f = {.k = k, .flush = flush};
  for (const struct item *output = k->outputs.at; output < k->outputs.at + k->outputs.count; output++) {
    struct berth *b = kdg_berth_of(k, output);
    struct item *path = b ? kdg_add(&f.paths, b->fed ? b->place : b->file) : NULL;
    if (path) path->offset = (uint64_t)(output - k->outputs.at);
    else if (b) k->survey->unwritten = b->name;
  }
  kdg_visit_descriptors(flush_if_output, &f);
  kdg_free_items(&f.paths);
}
