/* A rank on a node that was frozen or cut off knows nothing of the launch that has taken its place, and may open an output by
 * its name. So it runs on a lease, which a thread renews for as long as it finds no later launch's claim to the outputs.
 * Each thread has a timer for the lease's end. The kernel delivers its signal before the thread's next instruction, however
 * long that has stood still, and the handler returns only once the lease is good again. A launch that follows a lost node
 * makes its claim, and waits a whole lease before it touches an output. While that file system gives no answer, the
 * helper thread asks the leader instead, which accepts a later launch before that makes any claim.
 *
 * A held thread may own any lock of the C library or of a preloaded one. So the renewals make only bare system calls. */
#include "internal.h"
#include "claim.h"
#include "fence.h"

#include <dirent.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>

#define RENEWAL (2 * SECOND)
#define RETRY (SECOND / 10)
/* How long a rank that has stood still waits for the leader's word, if a claim may have been deleted meanwhile. */
#define LEADER_PATIENCE (10 * SECOND)
/* With this much of the lease left, a renewal is overdue. */
#define LOW (LEASE - RENEWAL - SECOND / 2)

enum { TIMERS = 4096, SPARE_TIMERS = 16, ABOUT_BYTES = 4096, UNREAD = -1 };

/* None is ever freed, since the keeper may be on its way through the list. */
struct lookout {
  struct lookout *next;
  const kedge_t *owner; /* NULL if it is free */
  bool closed;          /* the owner is */
  bool kept;            /* used by the owner alone */
  struct place place;
  int64_t added;       /* when it took that place */
  int64_t earlier;     /* a launch that has claimed it, and is no later one whatever its clock said */
  int64_t later, seen; /* one that seems to be, and since when */
  uint64_t changed;    /* as at the last look that could not have missed a claim */
};

struct timers {
  int count, spares;
  pid_t waiter; /* the last thread that was seen to wait for the signal, which would take the spare ones' */
  struct timer {
    pid_t thread; /* with 0, the signal goes to any that is not held yet */
    int id;
    bool needed;
  } at[TIMERS];
};

static struct {
  pthread_mutex_t lock; /* over the next three; its holder has signals blocked */
  struct lookout *_Atomic lookouts;
  struct timers timers;
  int64_t asked;        /* when the leader last was */
  pthread_mutex_t life; /* held while the keeper is started or ended, or a lookout is added */
  struct clerk *keeper;
  pthread_key_t closer; /* set in the threads that have closed a handle */
  int64_t launch;
  atomic_bool raised, short_of_timers, ending;
  _Atomic int64_t until;
  atomic_uint renewals, changes; /* futexes, for held threads and for the keeper */
} fence = {.lock = PTHREAD_MUTEX_INITIALIZER, .life = PTHREAD_MUTEX_INITIALIZER};

static int lapse_signal;
static struct sigaction programs_own; /* what it did before */

static struct timespec timespec_of(int64_t time) { return (struct timespec){time / SECOND, time % SECOND}; }

static void announce(atomic_uint *futex) {
  ++*futex;
  syscall(SYS_futex, futex, FUTEX_WAKE_PRIVATE, INT_MAX, NULL, NULL, 0);
}

static bool has_lapsed(void) { return fence.raised && kdg_uptime() >= fence.until; }

/* Waits for a lease that is still good, and was earned after the time given. */
static void await_lease(int64_t after) {
  for (unsigned seen; seen = fence.renewals, has_lapsed() || (fence.raised && fence.until <= after + LEASE);)
    syscall(SYS_futex, &fence.renewals, FUTEX_WAIT_PRIVATE, seen, NULL, NULL, 0);
}

/* None of the program's own handlers runs meanwhile, but a signal that it has none for still ends it. */
static void hold(sigset_t blocked) {
  struct sigaction action;
  for (int number = 1; number < NSIG; number++)
    if (!sigaction(number, NULL, &action) && action.sa_handler != SIG_DFL) sigaddset(&blocked, number);
  pthread_sigmask(SIG_SETMASK, &blocked, NULL);
  await_lease(0);
}

static void on_lapse(int number, siginfo_t *info, void *context) {
  int error = errno;
  bool own = info->si_code == SI_TIMER && info->si_value.sival_ptr == &fence;
  if (own && has_lapsed()) hold(((ucontext_t *)context)->uc_sigmask);
  errno = error;
  if (own || programs_own.sa_handler == SIG_DFL || programs_own.sa_handler == SIG_IGN) return;
  if (programs_own.sa_flags & SA_SIGINFO) programs_own.sa_sigaction(number, info, context);
  else programs_own.sa_handler(number);
}

static void set_timer(int id, int64_t until) { syscall(SYS_timer_settime, id, TIMER_ABSTIME, &(struct itimerspec){.it_value = timespec_of(until)}, NULL); }

/* Returns false only for want of timers. The thread may have ended. */
static bool add_timer(struct timers *t, pid_t thread) {
  struct sigevent event = {.sigev_notify = thread ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = lapse_signal, .sigev_value.sival_ptr = &fence, ._sigev_un._tid = thread};
  int id;
  if (t->count == TIMERS) return false;
  if (syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &id)) return thread && errno == EINVAL;
  t->at[t->count++] = (struct timer){thread, id, true};
  set_timer(id, fence.until);
  return true;
}

static bool keep_timer(struct timers *t, pid_t thread) {
  for (struct timer *own = t->at; own < t->at + t->count; own++)
    if (own->thread == thread) return own->needed = true;
  return add_timer(t, thread);
}

static char *read_about(long tasks, const char *thread, const char *file, char text[ABOUT_BYTES]) {
  long fd = syscall(SYS_openat, tasks, strcat(strcpy(text, thread), file), O_RDONLY | O_CLOEXEC), bytes = syscall(SYS_read, fd, text, ABOUT_BYTES - 1);
  syscall(SYS_close, fd);
  text[bytes > 0 ? bytes : 0] = 0;
  return text;
}

static bool blocks_signal(long tasks, const char *thread) {
  char text[ABOUT_BYTES], *mask = strstr(read_about(tasks, thread, "/status", text), "\nSigBlk:");
  return mask && strtoull(strchr(mask, ':') + 1, NULL, 16) >> (lapse_signal - 1) & 1;
}

/* Whether a thread is in sigwait for the signal. It would not be held by that, but take it for news. */
static bool waits_for_signal(long tasks, const char *thread) {
  char text[ABOUT_BYTES], *end;
  if (strtol(read_about(tasks, thread, "/syscall", text), &end, 10) != SYS_rt_sigtimedwait) return false;
  /* Its first argument is the set, which may be gone by now. */
  uint64_t set;
  struct iovec to = {&set, sizeof set}, from = {kdg_pointer(strtoull(end, NULL, 16)), sizeof set};
  return syscall(SYS_process_vm_readv, getpid(), &to, 1, &from, 1, 0) == sizeof set && set >> (lapse_signal - 1) & 1;
}

/* Gives each thread a timer, and returns whether there were enough. The spare ones serve threads that have none yet. */
static bool cover_threads(struct timers *t) {
  for (; !t->waiter && t->spares < SPARE_TIMERS; t->spares++)
    if (!add_timer(t, 0)) return false;
  _Alignas(struct dirent64) char entries[4096];
  bool enough = true;
  long bytes, tasks = syscall(SYS_openat, AT_FDCWD, "/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  while ((bytes = syscall(SYS_getdents64, tasks, entries, sizeof entries)) > 0)
    for (const struct dirent64 *e = (void *)entries; (char *)e < entries + bytes; e = (void *)((char *)e + e->d_reclen)) {
      if (*e->d_name == '.') continue;
      /* Between its waits, as just after a suspension, the waiter blocks the signal. A timer's would come to its next one. */
      if ((atoi(e->d_name) == t->waiter && blocks_signal(tasks, e->d_name)) || waits_for_signal(tasks, e->d_name)) t->waiter = atoi(e->d_name);
      else enough &= keep_timer(t, atoi(e->d_name));
    }
  syscall(SYS_close, tasks);
  for (int i = t->count; !bytes && i--;) {
    if (t->at[i].thread ? t->at[i].needed : !t->waiter) t->at[i].needed = false;
    else syscall(SYS_timer_delete, t->at[i].id), t->at[i] = t->at[--t->count];
  }
  return enough;
}

/* Needs the lock. The timers come first, so that a thread which the handler lets go has one. */
static void extend_lease(int64_t until) {
  struct timers *t = &fence.timers;
  if (until <= fence.until) return;
  fence.short_of_timers = !cover_threads(t);
  for (int i = 0; i < t->count; i++) set_timer(t->at[i].id, until);
  fence.until = until;
  announce(&fence.renewals);
}

/* In the order in which they outweigh each other. */
enum verdict { CURRENT, UNKNOWN, REPLACED };

/* Needs the lock. The leader answers only for a run that has begun. */
static bool can_ask_leader(void) {
  for (const struct lookout *l = fence.lookouts; l; l = l->next)
    if (l->owner && !l->closed && l->owner->started && l->owner->side >= 0) return true;
  return false;
}

/* Needs the lock. A rank that ran has seen any claim. One that stood still has not, if a program emptied the claim's directory. */
static bool may_have_missed_claim(const struct lookout *l, struct sighting seen) {
  return fence.until >= l->added + LEASE && kdg_uptime() >= fence.until && (!seen.changed || seen.changed != l->changed);
}

static enum verdict look_at(struct lookout *l, bool patient) {
  pthread_mutex_lock(&fence.lock);
  struct lookout before = {.owner = l->owner, .place = l->place, .added = l->added, .later = l->later};
  pthread_mutex_unlock(&fence.lock);
  struct sighting seen;
  if (!before.owner) return CURRENT;
  if (before.later) return REPLACED;
  if (!kdg_look_at_place(&before.place, &seen)) return UNKNOWN;
  pthread_mutex_lock(&fence.lock);
  bool same = l->added == before.added;
  if (same && l->earlier == UNREAD) l->earlier = seen.launch;
  if (same && seen.launch > fence.launch && seen.launch != l->earlier) l->later = seen.launch, l->seen = kdg_uptime();
  bool doubtful = !same || (patient && may_have_missed_claim(l, seen) && can_ask_leader());
  if (!doubtful) l->changed = seen.changed;
  enum verdict verdict = l->later ? REPLACED : doubtful ? UNKNOWN : CURRENT;
  pthread_mutex_unlock(&fence.lock);
  return verdict;
}

/* All ranks renew at the same moments, so that a job which waits for its slowest is held up once. */
static int64_t until_renewal(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return RENEWAL - (t.tv_sec * SECOND + t.tv_nsec) % RENEWAL;
}

static void keep_lease(void *unused) {
  (void)unused;
  int64_t patient_until = 0;
  for (unsigned changes; changes = fence.changes, !fence.ending;) {
    int64_t began = kdg_uptime(), due = began + until_renewal();
    if (began < fence.until) patient_until = 0;
    else if (!patient_until) patient_until = began + LEADER_PATIENCE;
    enum verdict verdict = CURRENT;
    for (struct lookout *l = fence.lookouts; l; l = l->next) {
      enum verdict its = look_at(l, !patient_until || began < patient_until);
      if (its > verdict) verdict = its;
    }
    pthread_mutex_lock(&fence.lock);
    if (verdict == CURRENT) extend_lease(began + LEASE);
    else cover_threads(&fence.timers);
    pthread_mutex_unlock(&fence.lock);
    if (verdict == UNKNOWN) due = began + RETRY;
    for (int64_t left; changes == fence.changes && (left = due - kdg_uptime()) > 0;)
      syscall(SYS_futex, &fence.changes, FUTEX_WAIT_PRIVATE, changes, (struct timespec[]){timespec_of(left)}, NULL, 0);
  }
  pthread_mutex_lock(&fence.lock);
  while (fence.timers.count) syscall(SYS_timer_delete, fence.timers.at[--fence.timers.count].id);
  fence.timers.spares = 0;
  pthread_mutex_unlock(&fence.lock);
}

int kdg_ask_for_vouch(const kedge_t *k) {
  if (!fence.raised) return -1;
  int64_t now = kdg_uptime(), spare = fence.until - LOW - now;
  if (spare > 0) return (int)(spare / MILLISECOND) + 1;
  bool owns = false;
  pthread_mutex_lock(&fence.lock);
  for (const struct lookout *l = fence.lookouts; l; l = l->next) owns |= l->owner == k && !l->closed;
  bool due = owns && now >= fence.asked + MARGIN;
  if (due) fence.asked = now;
  pthread_mutex_unlock(&fence.lock);
  if (due && k->side >= 0) kdg_send(k->side, &(struct message){.kind = VOUCH, .arg = {(uint64_t)now}}, NULL, 0);
  return MARGIN / MILLISECOND;
}

void kdg_hear_vouch(int64_t asked) {
  pthread_mutex_lock(&fence.lock);
  /* An old allocation's leader may know nothing of a new one. So it overrules only a claim from a clock that is ahead. */
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  bool replaced = false;
  for (struct lookout *l = fence.lookouts; l; l = l->next) {
    if (l->later > now.tv_sec * SECOND + now.tv_nsec && l->seen < asked) l->earlier = l->later, l->later = 0;
    replaced |= l->owner && l->later;
  }
  if (fence.raised && !replaced) extend_lease(asked + LEASE);
  pthread_mutex_unlock(&fence.lock);
}

/* A child has neither the keeper nor the timers. */
static void forget_fence(void) {
  pthread_mutex_init(&fence.lock, NULL);
  pthread_mutex_init(&fence.life, NULL);
  fence.keeper = NULL, fence.timers.count = fence.timers.spares = 0;
  fence.raised = fence.ending = false;
  for (struct lookout *l = fence.lookouts; l; l = l->next) l->owner = NULL;
}

static void lock_fence(sigset_t *old) {
  sigset_t all;
  kdg_all_signals(&all);
  pthread_sigmask(SIG_BLOCK, &all, old);
  pthread_mutex_lock(&fence.lock);
}

static void unlock_fence(const sigset_t *old) {
  pthread_mutex_unlock(&fence.lock);
  pthread_sigmask(SIG_SETMASK, old, NULL);
}

/* Drops a handle's lookouts that were not kept, or with NULL those of closed handles. */
static void drop_lookouts(const kedge_t *k) {
  sigset_t old;
  lock_fence(&old);
  bool others = false;
  for (struct lookout *l = fence.lookouts; l; l = l->next) {
    bool own = l->owner == k && !l->closed;
    if (k ? own && !l->kept : l->closed) l->owner = NULL;
    if (own) l->kept = false;
    others |= l->owner != NULL;
  }
  fence.raised = others;
  unlock_fence(&old);
  if (!others) announce(&fence.renewals);
}

static void no_task(void *unused) { (void)unused; }

/* A program may end by ending its threads, and the keeper must not be the last: it lacks the descriptors for what exit flushes. */
static void leave_with_closer(void *unused) {
  (void)unused;
  pthread_mutex_lock(&fence.life);
  drop_lookouts(NULL);
  if (fence.keeper && !fence.raised) {
    fence.ending = true;
    announce(&fence.changes);
    kdg_await_idle(fence.keeper, NEVER);
    kdg_dismiss(fence.keeper, no_task, NULL);
    fence.keeper = NULL, fence.ending = false;
  }
  pthread_mutex_unlock(&fence.life);
}

static void catch_lapses(void) {
  struct sigaction action = {.sa_sigaction = on_lapse, .sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK}; /* Go needs the last */
  sigfillset(&action.sa_mask);
  /* SIGURG is ignored by default, and debuggers pass it on in silence. But a program that uses it, as Go does, would lose
   * one that came while a timer's was pending. Real-time signals are never merged. */
  sigaction(SIGURG, NULL, &programs_own);
  lapse_signal = programs_own.sa_handler == SIG_DFL || programs_own.sa_handler == SIG_IGN ? SIGURG : SIGRTMAX - 3;
  sigaction(lapse_signal, NULL, &programs_own);
  sigaction(lapse_signal, &action, NULL);
  pthread_key_create(&fence.closer, leave_with_closer);
  pthread_atfork(NULL, NULL, forget_fence);
}

/* Needs the life lock. Returns NULL if memory ran out. */
static struct lookout *post_lookout(const kedge_t *k, const struct place *place) {
  sigset_t old;
  struct lookout *fresh = calloc(1, sizeof *fresh), *known = NULL, *vacant = NULL;
  if (!fresh) return NULL;
  lock_fence(&old);
  for (struct lookout *l = fence.lookouts; l; l = l->next) {
    if (l->owner == k && !l->closed && !strcmp(l->place.top, place->top) && !strcmp(l->place.common, place->common)) known = l;
    if (!l->owner) vacant = l;
  }
  if (!known && !vacant) fresh->next = fence.lookouts, fence.lookouts = vacant = fresh;
  if (!known) {
    /* Before its restore, a rank may trust what it finds: the leader will refuse it if it has been replaced. */
    vacant->earlier = k->started ? 0 : UNREAD;
    vacant->owner = k, vacant->place = *place, vacant->added = kdg_uptime();
    vacant->closed = vacant->kept = false, vacant->later = vacant->changed = 0;
    fence.raised = true;
    announce(&fence.changes);
  }
  unlock_fence(&old);
  if (vacant != fresh) free(fresh);
  return known ? known : vacant;
}

bool kdg_raise_fence(kedge_t *k, const char *output, struct lookout **lookout) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  struct place place;
  if (!kdg_launch_number()) return true;
  if (!kdg_find_place(output, &place)) return false;
  pthread_once(&once, catch_lapses);
  pthread_mutex_lock(&fence.life);
  if (!fence.keeper && (fence.keeper = kdg_new_clerk())) fence.launch = kdg_launch_number(), kdg_assign(fence.keeper, keep_lease, NULL);
  *lookout = fence.keeper ? post_lookout(k, &place) : NULL;
  pthread_mutex_unlock(&fence.life);
  if (!*lookout) return false;
  kdg_wake(k);
  kdg_heed_fence();
  /* An earlier lease says nothing of this place. */
  await_lease((*lookout)->added);
  return true;
}

int64_t kdg_earlier_launch(const struct lookout *lookout) {
  sigset_t old;
  lock_fence(&old);
  int64_t earlier = lookout ? lookout->earlier : 0;
  unlock_fence(&old);
  return earlier;
}

bool kdg_fence_has_gaps(void) { return fence.raised && fence.short_of_timers; }

void kdg_keep_lookout(struct lookout *lookout) {
  if (lookout) lookout->kept = true;
}

void kdg_drop_other_lookouts(const kedge_t *k) {
  if (fence.raised) drop_lookouts(k);
}

void kdg_leave_fence(const kedge_t *k) {
  sigset_t old;
  lock_fence(&old);
  for (struct lookout *l = fence.lookouts; l; l = l->next) l->closed |= l->owner == k;
  unlock_fence(&old);
  if (fence.launch) pthread_setspecific(fence.closer, &fence);
}

void kdg_heed_fence(void) {
  sigset_t lapse;
  if (!fence.raised) return;
  sigemptyset(&lapse);
  sigaddset(&lapse, lapse_signal);
  pthread_sigmask(SIG_UNBLOCK, &lapse, NULL);
}
