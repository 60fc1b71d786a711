/* A rank on a node that was frozen or cut off knows nothing of the launch that has taken its place, and may open an output by
 * its name. So it runs on a lease, which a thread renews for as long as it finds no later launch's claim beside the outputs.
 * Each thread has a timer for the lease's end. The kernel delivers its signal before the thread's next instruction, however
 * long that has stood still, and the handler returns only once the lease is good again. A launch that follows a lost node
 * makes its claim, and waits a whole lease before it touches an output. While that file system gives no answer, the
 * helper thread asks the leader instead, which accepts a later launch before that makes any claim.
 *
 * A held thread may own any lock of the C library or of a preloaded one. So the renewals make only bare system calls. */
#include "internal.h"
#include "fence.h"

#include <dirent.h>
#include <inttypes.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>

/* As fenceLease in internal/launch. */
#define LEASE (5 * SECOND)
#define RENEWAL (2 * SECOND)
/* Covers clocks that run at different rates, and a write that had just begun. */
#define MARGIN (SECOND / 4)
#define RETRY (SECOND / 10)
/* How long a rank that has stood still waits for the leader's word, before it goes by the files alone. */
#define LEADER_PATIENCE (10 * SECOND)
/* With this much of the lease left, a renewal is overdue. */
#define LOW (LEASE - RENEWAL - SECOND / 2)

enum { DIRECTORIES = 4, LINKS = 40, TIMERS = 4096, SPARE_TIMERS = 16, CLAIM_BYTES = 22, UNREAD = -1 };

struct claim {
  int64_t launch; /* 0 if there is none */
  bool confirmed;
};

struct directory {
  const kedge_t *owner; /* NULL if it is free */
  bool closed;          /* the owner is */
  char claim[PATH_MAX]; /* the file's path */
  int64_t earlier;      /* a launch that has claimed it, and is no later one whatever its clock said */
  int64_t later, seen;  /* one that seems to be, and since when */
};

struct timers {
  int count;
  struct timer {
    pid_t thread; /* with 0, the signal goes to any that is not held yet */
    int id;
    bool needed;
  } at[TIMERS];
};

static struct {
  pthread_mutex_t lock; /* over the next four; its holder has signals blocked */
  struct directory directories[DIRECTORIES];
  struct timers timers;
  int64_t asked;  /* when the leader last was */
  unsigned added; /* the first stays, and the newest take the places of the rest */
  pthread_mutex_t life; /* held while the keeper is started or ended */
  struct clerk *keeper;
  pthread_key_t closer; /* set in the threads that have closed a handle */
  int64_t launch;
  atomic_bool raised, short_of_timers, ending;
  _Atomic int64_t until;
  atomic_uint renewals, changes; /* futexes, for held threads and for the keeper */
} fence = {.lock = PTHREAD_MUTEX_INITIALIZER, .life = PTHREAD_MUTEX_INITIALIZER};

static int lapse_signal;
static struct sigaction programs_own; /* what it did before */

/* This clock also runs while the machine sleeps. */
static int64_t uptime(void) {
  struct timespec t;
  clock_gettime(CLOCK_BOOTTIME, &t);
  return t.tv_sec * SECOND + t.tv_nsec;
}

static struct timespec timespec_of(int64_t time) { return (struct timespec){time / SECOND, time % SECOND}; }

static void announce(atomic_uint *futex) {
  ++*futex;
  syscall(SYS_futex, futex, FUTEX_WAKE_PRIVATE, INT_MAX, NULL, NULL, 0);
}

static bool has_lapsed(void) { return fence.raised && uptime() >= fence.until; }

static void await_lease(void) {
  for (unsigned seen; seen = fence.renewals, has_lapsed();) syscall(SYS_futex, &fence.renewals, FUTEX_WAIT_PRIVATE, seen, NULL, NULL, 0);
}

/* None of the program's own handlers runs meanwhile, but a signal that it has none for still ends it. */
static void hold(sigset_t blocked) {
  struct sigaction action;
  for (int number = 1; number < NSIG; number++)
    if (!sigaction(number, NULL, &action) && action.sa_handler != SIG_DFL) sigaddset(&blocked, number);
  pthread_sigmask(SIG_SETMASK, &blocked, NULL);
  await_lease();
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

/* Returns false only for want of timers. The thread may have ended. */
static bool add_timer(struct timers *t, pid_t thread) {
  struct sigevent event = {.sigev_notify = thread ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = lapse_signal, .sigev_value.sival_ptr = &fence, ._sigev_un._tid = thread};
  int id;
  if (t->count == TIMERS) return false;
  if (syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &id)) return thread && errno == EINVAL;
  t->at[t->count++] = (struct timer){thread, id, true};
  return true;
}

static bool keep_timer(struct timers *t, pid_t thread) {
  for (struct timer *own = t->at; own < t->at + t->count; own++)
    if (own->thread == thread) return own->needed = true;
  return add_timer(t, thread);
}

/* Gives each thread a timer, and returns whether there were enough. The spare ones serve threads that have none yet. */
static bool cover_threads(struct timers *t) {
  while (t->count < SPARE_TIMERS)
    if (!add_timer(t, 0)) return false;
  _Alignas(struct dirent64) char entries[4096];
  bool enough = true;
  long bytes, tasks = syscall(SYS_openat, AT_FDCWD, "/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  while ((bytes = syscall(SYS_getdents64, tasks, entries, sizeof entries)) > 0)
    for (const struct dirent64 *e = (void *)entries; (char *)e < entries + bytes; e = (void *)((char *)e + e->d_reclen))
      if (*e->d_name != '.') enough &= keep_timer(t, atoi(e->d_name));
  syscall(SYS_close, tasks);
  for (int i = t->count; !bytes && i-- > SPARE_TIMERS;) {
    if (t->at[i].needed) t->at[i].needed = false;
    else syscall(SYS_timer_delete, t->at[i].id), t->at[i] = t->at[--t->count];
  }
  return enough;
}

/* Needs the lock. The timers come first, so that a thread which the handler lets go has one. */
static void extend_lease(int64_t until) {
  struct timers *t = &fence.timers;
  if (until <= fence.until) return;
  fence.short_of_timers = !cover_threads(t);
  for (int i = 0; i < t->count; i++) syscall(SYS_timer_settime, t->at[i].id, TIMER_ABSTIME, &(struct itimerspec){.it_value = timespec_of(until)}, NULL);
  fence.until = until;
  announce(&fence.renewals);
}

void kdg_follow_links(const char *output, char file[PATH_MAX]) {
  char target[PATH_MAX];
  snprintf(file, PATH_MAX, "%s", output);
  for (ssize_t bytes, links = 0; links < LINKS && (bytes = readlink(file, target, sizeof target)) > 0; links++) {
    char *name = *target == '/' ? file : strrchr(file, '/') + 1;
    if (name + bytes >= file + PATH_MAX) return;
    *(char *)mempcpy(name, target, (size_t)bytes) = 0;
  }
}

/* Jobs may share a directory, so each store has a file of its own. */
static bool name_claim(char path[PATH_MAX], const char *store, const char *output) {
  return snprintf(path, PATH_MAX, "%.*s/.kedge-launch-%016" PRIx64, (int)(strrchr(output, '/') - output), output, kdg_hash(0, store)) < PATH_MAX;
}

static bool is_out_of_reach(void) { return errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == EACCES || errno == EPERM || errno == EROFS; }

static bool read_claim(const char *path, struct claim *claim) {
  char text[PATH_MAX], *end;
  /* NFS remembers that a file was missing until its directory is opened again. */
  strrchr(strcpy(text, path), '/')[1] = 0;
  syscall(SYS_close, syscall(SYS_openat, AT_FDCWD, text, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  *claim = (struct claim){0};
  long fd = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (fd < 0) return is_out_of_reach();
  long bytes = syscall(SYS_read, fd, text, CLAIM_BYTES);
  syscall(SYS_close, fd);
  if (bytes != CLAIM_BYTES) return bytes >= 0;
  text[bytes] = 0;
  claim->launch = strtoll(text, &end, 10), claim->confirmed = !strcmp(end, " 1\n");
  return true;
}

enum verdict { CURRENT, UNKNOWN, REPLACED };

static enum verdict look_at(struct directory *d) {
  pthread_mutex_lock(&fence.lock);
  struct directory before = *d;
  pthread_mutex_unlock(&fence.lock);
  struct claim claim;
  if (!before.owner) return CURRENT;
  if (before.later) return REPLACED;
  if (!read_claim(before.claim, &claim)) return UNKNOWN;
  pthread_mutex_lock(&fence.lock);
  bool same = !strcmp(d->claim, before.claim);
  if (same && d->earlier == UNREAD) d->earlier = claim.launch;
  if (same && claim.launch > fence.launch && claim.launch != d->earlier) d->later = claim.launch, d->seen = uptime();
  enum verdict verdict = !same ? UNKNOWN : d->later ? REPLACED : CURRENT;
  pthread_mutex_unlock(&fence.lock);
  return verdict;
}

/* All ranks renew at the same moments, so that a job which waits for its slowest is held up once. */
static int64_t until_renewal(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return RENEWAL - (t.tv_sec * SECOND + t.tv_nsec) % RENEWAL;
}

/* Needs the lock. The leader answers only for a run that has begun. */
static bool can_ask_leader(void) {
  for (const struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++)
    if (d->owner && !d->closed && d->owner->started && d->owner->side >= 0) return true;
  return false;
}

static void keep_lease(void *unused) {
  (void)unused;
  int64_t patient_until = 0;
  for (unsigned changes; changes = fence.changes, !fence.ending;) {
    int64_t began = uptime(), due = began + until_renewal();
    enum verdict verdict = CURRENT;
    for (int i = 0; i < DIRECTORIES; i++) {
      enum verdict its = look_at(&fence.directories[i]);
      if (its > verdict) verdict = its;
    }
    pthread_mutex_lock(&fence.lock);
    /* A rank that ran has seen any claim. One that stood still may find it deleted, as by a program that empties the directory. */
    if (!fence.until || began < fence.until) patient_until = 0;
    else if (!patient_until) patient_until = began + LEADER_PATIENCE;
    if (verdict == CURRENT && began < patient_until && can_ask_leader()) verdict = UNKNOWN;
    if (verdict == CURRENT && (fence.until || changes == fence.changes)) extend_lease(began + LEASE);
    pthread_mutex_unlock(&fence.lock);
    if (verdict == UNKNOWN) due = began + RETRY;
    for (int64_t left; changes == fence.changes && (left = due - uptime()) > 0;)
      syscall(SYS_futex, &fence.changes, FUTEX_WAIT_PRIVATE, changes, (struct timespec[]){timespec_of(left)}, NULL, 0);
  }
  pthread_mutex_lock(&fence.lock);
  while (fence.timers.count) syscall(SYS_timer_delete, fence.timers.at[--fence.timers.count].id);
  pthread_mutex_unlock(&fence.lock);
}

int kdg_ask_for_vouch(const kedge_t *k) {
  if (!fence.raised) return -1;
  int64_t now = uptime(), spare = fence.until - LOW - now;
  if (spare > 0) return (int)(spare / MILLISECOND) + 1;
  bool owns = false;
  pthread_mutex_lock(&fence.lock);
  for (const struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++) owns |= d->owner == k && !d->closed;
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
  for (struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++) {
    if (d->later > now.tv_sec * SECOND + now.tv_nsec && d->seen < asked) d->earlier = d->later, d->later = 0;
    replaced |= d->owner && d->later;
  }
  if (fence.raised && !replaced) extend_lease(asked + LEASE);
  pthread_mutex_unlock(&fence.lock);
}

static int64_t fence_number(void) {
  const char *number = kdg_env("KEDGE_FENCE");
  return number ? atoll(number) : 0;
}

/* A child has neither the keeper nor the timers. */
static void forget_fence(void) {
  pthread_mutex_init(&fence.lock, NULL);
  pthread_mutex_init(&fence.life, NULL);
  fence.keeper = NULL, fence.timers.count = 0;
  fence.raised = fence.ending = false;
  for (int i = 0; i < DIRECTORIES; i++) fence.directories[i].owner = NULL;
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

/* Drops a handle's directories, or with NULL those of closed handles. */
static void drop_directories(const kedge_t *k) {
  sigset_t old;
  lock_fence(&old);
  bool others = false;
  for (struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++) {
    if (k ? d->owner == k && !d->closed : d->closed) d->owner = NULL;
    others |= d->owner != NULL;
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
  drop_directories(NULL);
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

bool kdg_raise_fence(kedge_t *k, const char *output) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  /* Before its restore, a rank may trust what it finds: the leader will refuse it if it has been replaced. */
  struct directory added = {.owner = k, .earlier = k->started ? 0 : UNREAD};
  if (fence_number() <= 0) return true;
  if (!name_claim(added.claim, k->store, output)) return errno = ENAMETOOLONG, false;
  pthread_once(&once, catch_lapses);
  sigset_t old;
  pthread_mutex_lock(&fence.life);
  if (!fence.keeper && (fence.keeper = kdg_new_clerk())) fence.launch = fence_number(), kdg_assign(fence.keeper, keep_lease, NULL);
  lock_fence(&old);
  bool known = false;
  for (const struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++) known |= d->owner == k && !d->closed && !strcmp(d->claim, added.claim);
  if (!known) fence.directories[fence.directories[0].owner ? 1 + fence.added++ % (DIRECTORIES - 1) : 0] = added;
  if (!fence.raised) fence.until = 0; /* the first lease too has to be earned */
  bool raised = fence.raised = fence.keeper;
  if (!known) announce(&fence.changes);
  unlock_fence(&old);
  pthread_mutex_unlock(&fence.life);
  kdg_wake(k);
  await_lease();
  return raised;
}

bool kdg_fence_has_gaps(void) { return fence.raised && fence.short_of_timers; }

void kdg_lift_fence(const kedge_t *k) {
  if (fence.raised) drop_directories(k);
}

void kdg_leave_fence(const kedge_t *k) {
  sigset_t old;
  lock_fence(&old);
  for (struct directory *d = fence.directories; d < fence.directories + DIRECTORIES; d++) d->closed |= d->owner == k;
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

/* Every claim has the same length, so one write replaces another whole. */
static bool write_claim(const char *path, bool confirmed) {
  int fd = open(path, O_WRONLY | O_CREAT | O_CLOEXEC | O_NONBLOCK, 0666);
  bool written = fd >= 0 && dprintf(fd, "%019" PRId64 " %d\n", fence_number(), confirmed) == CLAIM_BYTES && !fsync(fd);
  int error = errno;
  kdg_close(&fd);
  return errno = error, written;
}

int kdg_claim_directory(const char *store, const char *output) {
  char file[PATH_MAX], path[PATH_MAX];
  struct claim claim;
  if (fence_number() <= 0) return 0;
  kdg_follow_links(output, file);
  if (!name_claim(path, store, file)) return 0;
  if (!read_claim(path, &claim)) return -1;
  if (claim.launch == fence_number()) return !claim.confirmed;
  return write_claim(path, false) ? 1 : is_out_of_reach() ? 0 : -1;
}

void kdg_outwait_leases(void) {
  struct timespec end = timespec_of(uptime() + LEASE + MARGIN);
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &end, NULL) == EINTR) continue;
}

void kdg_confirm_claim(const char *store, const char *output) {
  char file[PATH_MAX], path[PATH_MAX];
  struct claim claim;
  kdg_follow_links(output, file);
  if (name_claim(path, store, file) && read_claim(path, &claim) && claim.launch == fence_number() && !claim.confirmed) write_claim(path, true);
}
