/* The thread that touches shared file systems for a rank, since they can hold up any system call for ever.
 * It has a table of descriptors of its own. So its files do not count against the program's limit, and to
 * close one does not release the POSIX locks that the program holds on it. */
#include "base.h"

#include <dirent.h>
#include <link.h>
#include <sched.h>
#include <sys/resource.h>
#include <time.h>

#include "../history.h"

enum { STACK_BYTES = 1 << 20, RANGE_UNSHARE = 2, HIGH_DESCRIPTOR = 4096, OWN_DESCRIPTORS = 256 };

struct io_thread {
  pthread_mutex_t lock; /* never held during a task */
  pthread_cond_t changed;
  void (*task)(void *); /* NULL while it is idle */
  void *argument;
  bool reported;
  atomic_bool wanted;
  void (*last_task)(void *); /* set once the handle has gone */
  void *last_argument;
  pthread_t thread;
  bool copied; /* it began with a copy of the table */
};

static int add_tls(struct dl_phdr_info *object, size_t size, void *bytes) {
  (void)size;
  for (int i = 0; i < object->dlpi_phnum; i++)
    if (object->dlpi_phdr[i].p_type == PT_TLS) *(size_t *)bytes += object->dlpi_phdr[i].p_memsz + 2 * object->dlpi_phdr[i].p_align;
  return 0;
}

/* The C library takes the program's thread-local data out of each thread's stack. */
int kedge_start_thread(pthread_t *thread, void *(*run)(void *), void *argument, const char *name) {
  size_t bytes = STACK_BYTES, usual = 0;
  pthread_attr_t attributes;
  dl_iterate_phdr(add_tls, &bytes);
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &usual);
  int failure = pthread_attr_setstacksize(&attributes, kdg_up(kdg_max(bytes, usual), kdg_page()));
  sigset_t blocked, old;
  kdg_all_signals(&blocked);
  pthread_sigmask(SIG_BLOCK, &blocked, &old); /* the thread inherits that */
  if (!failure) failure = pthread_create(thread, &attributes, run, argument);
  pthread_sigmask(SIG_SETMASK, &old, NULL);
  pthread_attr_destroy(&attributes);
  if (!failure) pthread_setname_np(*thread, name);
  return failure;
}

/* Linux before 5.9 can only copy the table. */
static void leave_descriptors(bool copied) {
  if (syscall(SYS_close_range, 0u, ~0u, RANGE_UNSHARE)) {
    if (!copied && unshare(CLONE_FILES)) return;
    DIR *copies = opendir("/proc/thread-self/fd");
    for (const struct dirent *e; copies && (e = readdir(copies));)
      if (*e->d_name != '.' && atoi(e->d_name) != dirfd(copies)) close(atoi(e->d_name));
    if (copies) closedir(copies);
  }
  /* Preloaded I/O libraries know a file by its number alone. So the I/O thread fills the numbers that the program is likely to have, unseen by them. */
  struct rlimit limit = {0};
  getrlimit(RLIMIT_NOFILE, &limit);
  long first = (long)kdg_min(limit.rlim_cur, HIGH_DESCRIPTOR) - OWN_DESCRIPTORS, fd = syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR);
  while (fd >= 0 && (fd < STDERR_FILENO || fd + 1 < first)) fd = syscall(SYS_dup, fd);
}

static void *serve(void *io_thread) {
  struct io_thread *c = io_thread;
  leave_descriptors(c->copied);
  pthread_mutex_lock(&c->lock);
  while (c->task || !c->last_task) {
    if (!c->task) {
      pthread_cond_wait(&c->changed, &c->lock);
      continue;
    }
    pthread_mutex_unlock(&c->lock);
    c->task(c->argument);
    pthread_mutex_lock(&c->lock);
    c->task = NULL, c->reported = true;
    pthread_cond_broadcast(&c->changed);
  }
  pthread_mutex_unlock(&c->lock);
  c->last_task(c->last_argument);
  pthread_cond_destroy(&c->changed);
  pthread_mutex_destroy(&c->lock);
  free(c);
  return NULL;
}

static int start_io_thread(struct io_thread *c) { return kedge_start_thread(&c->thread, serve, c, "kedge-io"); }

static int pass_table_on(void *io_thread) {
  struct io_thread *c = io_thread;
  c->copied = true;
  if (start_io_thread(c)) c->copied = false;
  return 0;
}

/* Where a thread cannot leave its table, it can inherit a copy from one that clone has made. That one lives only to start it.
 * As in posix_spawn, it borrows the caller's thread-local data, so the caller waits and no handler may run. */
static bool start_with_copy(struct io_thread *c) {
  sigset_t blocked, old;
  char *stack = malloc(STACK_BYTES);
  kdg_all_signals(&blocked);
  pthread_sigmask(SIG_BLOCK, &blocked, &old);
  if (stack) clone(pass_table_on, stack + STACK_BYTES, CLONE_VM | CLONE_FS | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_VFORK, c);
  pthread_sigmask(SIG_SETMASK, &old, NULL);
  free(stack);
  return c->copied;
}

/* Neither call changes anything. */
static bool can_leave_table(void) { return !syscall(SYS_close_range, ~0u, ~0u, 0) || !unshare(0); }

/* Returns NULL with errno set. */
struct io_thread *kdg_new_io_thread(void) {
  struct io_thread *c = calloc(1, sizeof *c);
  if (!c) return NULL;
  pthread_condattr_t monotonic;
  pthread_condattr_init(&monotonic);
  pthread_condattr_setclock(&monotonic, CLOCK_MONOTONIC);
  pthread_cond_init(&c->changed, &monotonic);
  pthread_condattr_destroy(&monotonic);
  pthread_mutex_init(&c->lock, NULL);
  int failure = !can_leave_table() && start_with_copy(c) ? 0 : start_io_thread(c);
  if (!failure) return c;
  free(c);
  return errno = failure, NULL;
}

static bool await_io_thread(struct io_thread *c, bool idle, int64_t deadline) {
  struct timespec until = {deadline / SECOND, deadline % SECOND};
  pthread_mutex_lock(&c->lock);
  while (c->task && (idle || !c->reported) && !pthread_cond_timedwait(&c->changed, &c->lock, &until)) continue;
  bool done = !c->task || (!idle && c->reported);
  pthread_mutex_unlock(&c->lock);
  return done;
}

/* Once this has returned true, the caller may touch all that the last task did. */
bool kdg_await_idle(struct io_thread *c, int64_t deadline) {
  c->wanted = true;
  return await_io_thread(c, true, deadline);
}

/* For the task to end, or to call kdg_report. */
bool kdg_await_report(struct io_thread *c, int64_t deadline) { return await_io_thread(c, false, deadline); }

/* The I/O thread must be idle. */
void kdg_assign(struct io_thread *c, void (*task)(void *), void *argument) {
  pthread_mutex_lock(&c->lock);
  c->task = task, c->argument = argument, c->reported = false, c->wanted = false;
  pthread_cond_broadcast(&c->changed);
  pthread_mutex_unlock(&c->lock);
}

void kdg_report(struct io_thread *c) {
  pthread_mutex_lock(&c->lock);
  c->reported = true;
  pthread_cond_broadcast(&c->changed);
  pthread_mutex_unlock(&c->lock);
}

/* Whether a task should leave what can be done later. */
bool kdg_is_wanted(const struct io_thread *c) { return c->wanted; }

/* Has the I/O thread end with this task. One that is stuck is left to do so when it can. */
void kdg_dismiss(struct io_thread *c, void (*task)(void *), void *argument) {
  pthread_mutex_lock(&c->lock);
  pthread_t thread = c->thread;
  bool stuck = c->task;
  c->last_task = task, c->last_argument = argument, c->wanted = true;
  pthread_cond_broadcast(&c->changed);
  pthread_mutex_unlock(&c->lock);
  if (stuck) pthread_detach(thread);
  else pthread_join(thread, NULL);
}
