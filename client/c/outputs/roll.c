/* Tells `kedge run` which outputs the job has, so that it can set them aside before the next launch. Each has a link in the
 * directory KEDGE_OUTPUT_ROLL, which is in the store. The store may hang, so an I/O thread of its own makes the links. */
#include "private.h"

#include <inttypes.h>

/* Each item is an output's absolute name. `placed` says whether it is to be on the roll, and `bytes` whether that is done. */
struct roll {
  struct io_thread *io_thread;
  struct items waiting, in_hand; /* the handle's, and the io_thread's */
  char directory[];
};

static void write_roll(void *roll) {
  struct roll *r = roll;
  char path[PATH_MAX];
  mkdir(r->directory, 0700);
  for (struct item *i = r->in_hand.at; i < r->in_hand.at + r->in_hand.count; i++) {
    snprintf(path, sizeof path, "%s/%016" PRIx64, r->directory, kdg_hash(0, i->name));
    i->bytes = i->placed ? !symlink(i->name, path) || errno == EEXIST : !unlink(path) || errno == ENOENT;
  }
  kdg_report(r->io_thread);
  int fd = open(r->directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd >= 0) fsync(fd), close(fd);
}

bool kdg_enrol_output(kedge_t *k, const char *name, bool present) {
  const char *directory = kdg_env("KEDGE_OUTPUT_ROLL");
  if (!directory) return true;
  if (!k->outputs->roll) {
    struct roll *r = calloc(1, sizeof *r + strlen(directory) + 1);
    if (!r || !(r->io_thread = kdg_new_io_thread())) return free(r), false;
    strcpy((k->outputs->roll = r)->directory, directory);
  }
  struct item *item = kdg_add(&k->outputs->roll->waiting, name);
  if (item) item->placed = present;
  return item;
}

/* What fails is tried again at the next call. */
void kdg_update_roll(kedge_t *k, int64_t deadline) {
  struct roll *r = k->outputs->roll;
  if (!r || !kdg_await_idle(r->io_thread, r->waiting.count ? deadline : 0)) return;
  for (const struct item *i = r->in_hand.at; i < r->in_hand.at + r->in_hand.count; i++) {
    struct item *again = i->bytes || kdg_find(&r->waiting, i->name) ? NULL : kdg_add(&r->waiting, i->name);
    if (again) again->placed = i->placed;
  }
  kdg_free_items(&r->in_hand);
  if (!r->waiting.count) return;
  r->in_hand = r->waiting, r->waiting = (struct items){0};
  kdg_assign(r->io_thread, write_roll, r);
  kdg_await_report(r->io_thread, deadline);
}

static void free_roll(void *roll) {
  struct roll *r = roll;
  kdg_free_items(&r->waiting);
  kdg_free_items(&r->in_hand);
  free(r);
}

void kdg_leave_roll(kedge_t *k) {
  if (!k->outputs->roll) return;
  int64_t deadline = kdg_after(k->max_stall);
  kdg_update_roll(k, deadline);
  kdg_await_idle(k->outputs->roll->io_thread, deadline);
  kdg_dismiss(k->outputs->roll->io_thread, free_roll, k->outputs->roll);
  k->outputs->roll = NULL;
}
