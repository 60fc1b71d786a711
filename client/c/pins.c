/* Tells `kedge run` of a pin by another way than the agent, which may die before it has told anyone. Rank 0 makes
 * a file in KEDGE_UNHEARD_PINS, named by the step, and deletes it only when it knows that the call was saved.
 * Every rank also tells a new agent of the pins that it does not know to be saved. */
#include "internal.h"
#include "rewind.h"

#include <inttypes.h>

enum { OPEN_PINS = 64 };

struct pins {
  struct clerk *clerk;
  pthread_mutex_t lock; /* guards the rest, and is never held during a file call */
  bool working;
  struct pin {
    enum { NO_PIN, TO_NOTE, NOTED, TO_ERASE } state;
    int64_t step;
    uint64_t seq; /* 0 once the call's outcome can no longer be learnt */
  } at[OPEN_PINS];
  char directory[];
};

static void change_note(const struct pins *p, struct pin pin) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%" PRId64, p->directory, pin.step);
  if (pin.state == TO_ERASE) {
    unlink(path);
    return;
  }
  mkdir(p->directory, 0700);
  int fd = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  kdg_close(&fd);
  kdg_sync_name(path);
}

static void change_notes(void *pins) {
  struct pins *p = pins;
  pthread_mutex_lock(&p->lock);
  for (int i = 0; i < OPEN_PINS; i++) {
    struct pin pin = p->at[i];
    if (pin.state != TO_NOTE && pin.state != TO_ERASE) continue;
    p->at[i].state = pin.state == TO_NOTE ? NOTED : NO_PIN;
    pthread_mutex_unlock(&p->lock);
    change_note(p, pin);
    pthread_mutex_lock(&p->lock);
    i = -1; /* any may have changed meanwhile */
  }
  p->working = false;
  pthread_mutex_unlock(&p->lock);
}

/* Needs the lock, and releases it. */
static void have_changed(struct pins *p) {
  bool working = p->working;
  p->working = true;
  pthread_mutex_unlock(&p->lock);
  if (working) return;
  kdg_await_idle(p->clerk, NEVER); /* it has no file call left */
  kdg_assign(p->clerk, change_notes, p);
}

static struct pins *new_pins(const char *directory) {
  struct pins *p = calloc(1, sizeof *p + strlen(directory) + 1);
  if (!p || !(p->clerk = kdg_new_clerk())) return free(p), NULL;
  pthread_mutex_init(&p->lock, NULL);
  strcpy(p->directory, directory);
  return p;
}

/* The step's own place, or a free one, or else that of the oldest note, which then stays. */
static struct pin *place_for(struct pins *p, int64_t step) {
  struct pin *best = NULL;
  for (struct pin *pin = p->at; pin < p->at + OPEN_PINS; pin++) {
    if (pin->state != NO_PIN && pin->step == step) return pin;
    if (pin->state == NO_PIN) pin->seq = 0;
    if ((pin->state == NO_PIN || pin->state == NOTED) && (!best || pin->seq < best->seq)) best = pin;
  }
  return best;
}

static bool is_saved(const kedge_t *k, uint64_t seq) { return seq == k->saved_seq || (seq < k->saved_seq && k->skipped_seq < seq); }

/* Forgets the calls that were saved, and returns how many are left. */
static size_t prune_pinned(kedge_t *k) {
  size_t left = 0;
  for (size_t i = 0; i < sizeof k->pinned / sizeof *k->pinned && k->pinned[i].seq; i++) {
    struct pinned_call call = k->pinned[i];
    k->pinned[i].seq = 0;
    if (!is_saved(k, call.seq)) k->pinned[left++] = call;
  }
  return left;
}

void kdg_repeat_pins(kedge_t *k) {
  size_t count = prune_pinned(k);
  kdg_lock(k);
  for (size_t i = 0; i < count; i++)
    kdg_send(k->link, &(struct message){.kind = CANCEL, .arg = {k->pinned[i].seq, (uint64_t)k->pinned[i].step, KEDGE_PIN}}, NULL, 0);
  kdg_unlock(k);
}

/* For the latest call. It does not wait for the file. */
void kdg_note_pin(kedge_t *k, int64_t step) {
  size_t count = prune_pinned(k);
  if (count == sizeof k->pinned / sizeof *k->pinned) memmove(k->pinned, k->pinned + 1, --count * sizeof *k->pinned);
  k->pinned[count] = (struct pinned_call){k->calls, step};
  const char *directory = k->rank ? NULL : kdg_env("KEDGE_UNHEARD_PINS");
  if (!directory || (!k->pins && !(k->pins = new_pins(directory)))) return;
  pthread_mutex_lock(&k->pins->lock);
  struct pin *pin = place_for(k->pins, step);
  if (pin) *pin = (struct pin){TO_NOTE, step, k->calls};
  have_changed(k->pins);
}

/* Erases the notes of the calls that were saved. With `lost`, the agent may never have heard of the others. */
void kdg_review_pins(kedge_t *k, bool lost) {
  prune_pinned(k);
  struct pins *p = k->pins;
  if (!p) return;
  bool changed = false;
  pthread_mutex_lock(&p->lock);
  for (struct pin *pin = p->at; pin < p->at + OPEN_PINS; pin++) {
    if (pin->state == NO_PIN || !pin->seq) continue;
    bool saved = is_saved(k, pin->seq);
    if (saved) pin->state = TO_ERASE, changed = true;
    if (saved || lost) pin->seq = 0;
  }
  if (changed) have_changed(p);
  else pthread_mutex_unlock(&p->lock);
}

/* Gives the notes time to be written, before the program ends. */
void kdg_await_pins(kedge_t *k) {
  if (k->pins) kdg_await_idle(k->pins->clerk, kdg_after(kdg_max((uint64_t)k->max_stall, 5 * SECOND)));
}

void kdg_leave_pins(kedge_t *k) {
  kdg_await_pins(k);
  if (k->pins) kdg_dismiss(k->pins->clerk, free, k->pins);
  k->pins = NULL;
}
