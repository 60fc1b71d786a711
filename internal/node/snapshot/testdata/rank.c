/* A rank that obeys one command a line, "VERB NAME A B", and answers "RESULT TEXT". */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "kedge.h"

enum { MIB = 1 << 20, THREADS = 4 };
typedef uint64_t __attribute__((aligned(1))) word;

static struct region {
  char name[64], *at;
  size_t bytes;
} regions[1024], *r;
static int count, ring;
static kedge_t *k;
static char name[64], text[1024], *stack, statics[3 * MIB] = {1};
static long a, b;

static long now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

/* Word i of a region in generation g. The test knows the same rule. */
static uint64_t value(size_t i, long g) { return (uint64_t)g << 48 | i; }

static void *fill_share(void *share) {
  for (size_t i = r->bytes / 8 - 1 - (size_t)share; i < r->bytes / 8; i -= THREADS) ((word *)r->at)[i] = value(i, a);
  return NULL;
}

static int fill_backwards_in_threads(void) {
  pthread_t threads[THREADS];
  for (size_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, fill_share, (void *)i);
  for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
  return 0;
}

static int fill(void) {
  for (size_t i = 0; i < r->bytes / 8; i++) ((word *)r->at)[i] = value(i, a);
  return 0;
}

static int holds(void) {
  for (size_t i = 0; i < r->bytes / 8; i++)
    if (((word *)r->at)[i] != value(i, a)) return 1;
  return 0;
}

static int add(void *at) {
  r = &regions[count++];
  *r = (struct region){.at = at, .bytes = (size_t)a};
  strcpy(r->name, name);
  /* As on a node whose transparent huge pages are set to "always". */
  size_t head = (size_t)at % (size_t)getpagesize();
  if (getenv("RANK_ON_HUGE_PAGES")) madvise(r->at - head, head + r->bytes, MADV_HUGEPAGE);
  return kedge_protect(k, name, at, r->bytes);
}

static void *map(int flags, int fd) { return mmap(NULL, (size_t)a, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, fd, 0); }

static int new_file(void) {
  int fd = memfd_create("file", 0);
  return ftruncate(fd, a) ? -1 : fd;
}

static int read_into_region(void) {
  int fd = open("/dev/zero", O_RDONLY);
  size_t done = 0;
  for (ssize_t n; done < r->bytes && (n = read(fd, r->at + done, r->bytes - done)) > 0;) done += (size_t)n;
  return close(fd) || done != r->bytes;
}

/* Pins the region as an RDMA card would. */
static int pin(void) {
  ring = (int)syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0});
  return ring < 0 || syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &(struct iovec){r->at, MIB}, 1);
}

static int watch(void) {
  int device = open("/dev/userfaultfd", O_RDWR), fd = ioctl(device, _IO(0xAA, 0), 0);
  struct uffdio_register range = {.range = {(uintptr_t)r->at, r->bytes}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  return ioctl(fd, UFFDIO_API, &(struct uffdio_api){.api = UFFD_API}) || ioctl(fd, UFFDIO_REGISTER, &range);
}

static int move(void) {
  void *to = mmap(NULL, r->bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return (r->at = mremap(r->at, r->bytes, r->bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to)) != to;
}

/* The child writes to the region and misuses the handle. It lingers if b is set. */
static int spawn(void) {
  int status = 0;
  pid_t child = fork();
  if (child) return !b && (waitpid(child, &status, 0) != child || status);
  fill();
  int refused = kedge_checkpoint(k, 0, 0) == KEDGE_EINVAL;
  while (b && read(0, text, 1) > 0) continue;
  _exit(!refused || kedge_close(k));
}

static void scribble(int signal) { regions[0].at[(size_t)rand() % regions[0].bytes] = (char)signal; }
static void ignore(int signal) { (void)signal; }

static int start_alarms(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = a ? scribble : ignore}, NULL);
  return setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
}

static int write_file(void) {
  int code = kedge_write_path(k, name, text, sizeof text), fd = open(text, O_WRONLY | O_CREAT, 0600);
  return code ? code : write(fd, regions[0].at, (size_t)a) != a || close(fd);
}

/* A timestep: a multiply-adds on every value, one region after another, and
 * not in the order in which they were protected. */
static void step(int deferred) {
  for (r = regions + count - 1; r >= regions; r--) {
    if (deferred) kedge_before_write(k, r->name);
    for (double *p = (double *)r->at; p + 512 <= (double *)(r->at + r->bytes); p += 512)
      for (long w = 0; w < a; w++) {
        for (int i = 0; i < 512; i++) p[i] = p[i] * 0.999999 + 1e-3;
        __asm__ volatile("" ::: "memory");
      }
  }
}

/* Times a step, then a checkpoint with flags b and a step: "pause cost", in microseconds. */
static int cycle(void) {
  long start = now_us();
  step(0);
  long called = now_us();
  int code = kedge_checkpoint(k, 0, (unsigned)b);
  long returned = now_us();
  step(b & KEDGE_DEFERRED);
  sprintf(text, "%ld %ld", returned - called, now_us() - called - (called - start));
  return code;
}

static int time_memcpy(void) {
  static char *to;
  if (!to) to = aligned_alloc(2 * MIB, (size_t)a), madvise(to, (size_t)a, MADV_HUGEPAGE), memset(to, 1, (size_t)a);
  long start = now_us();
  char *end = to;
  for (r = regions; r < regions + count; r++) end = mempcpy(end, r->at, r->bytes);
  return sprintf(text, "%ld", now_us() - start) < 0;
}

/* As a launcher binds a rank: to the first of its cores. */
static int bind_to_core(void) {
  cpu_set_t allowed, one;
  CPU_ZERO(&one);
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int core = 0; !CPU_COUNT(&one); core++)
    if (CPU_ISSET(core, &allowed)) CPU_SET(core, &one);
  return sched_setaffinity(0, sizeof one, &one);
}

static int describe(void) {
  kedge_status_t s;
  int code = kedge_status(k, &s);
  sprintf(text, "%s: %s", s.mode, s.mode_reason);
  return code;
}

#define ON(word, action) \
  if (!strcmp(verb, word)) return action

static int obey(const char *verb) {
  ON("open", kedge_open(&k, NULL));
  ON("close", (a = kedge_close(k), k = NULL, (int)a));
  ON("checkpoint", kedge_checkpoint(k, a, (unsigned)b));
  ON("before_write", kedge_before_write(k, r ? name : NULL));
  ON("unprotect", kedge_unprotect(k, name));
  ON("protect", kedge_protect(k, name, r->at + a, r->bytes - (size_t)a));
  ON("wait", kedge_wait(k, KEDGE_SAVED, (double)a, NULL));
  ON("restore", kedge_restore(k, NULL));
  ON("mode", describe());
  ON("file", write_file());

  ON("private", add(map(MAP_PRIVATE | MAP_ANONYMOUS, -1)));
  ON("shared", add(map(MAP_SHARED | MAP_ANONYMOUS, -1)));
  ON("mapped_file", add(map(MAP_PRIVATE, new_file())));
  ON("malloc", add((char *)malloc((size_t)(a + b)) + b));
  ON("static", add(statics + 1));
  ON("stack", add(stack));

  ON("fill", fill());
  ON("fill_in_threads", fill_backwards_in_threads());
  ON("poke", (r->at[a] = (char)b, 0));
  ON("holds", holds());
  ON("read", read_into_region());
  ON("pin", pin());
  ON("unpin", close(ring));
  ON("watch", watch());
  ON("munmap", munmap(r->at, r->bytes));
  ON("replace", mmap(r->at, r->bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != r->at);
  ON("mremap", move());
  ON("discard", madvise(r->at, r->bytes, MADV_DONTNEED));
  ON("fork", spawn());
  ON("exit", (dprintf(1, "0\n"), exit(0), 0));
  ON("exec", execlp("sh", "sh", "-c", "echo 0; exec cat", NULL));
  ON("alarms", start_alarms());
  ON("bind", bind_to_core());
  ON("cycle", cycle());
  ON("memcpy", time_memcpy());
  abort();
}

int main(void) {
  char line[256], verb[64], on_stack[3 * MIB];
  stack = on_stack;
  for (;;) {
    if (!fgets(line, sizeof line, stdin)) {
      if (feof(stdin)) return 0;
      clearerr(stdin); /* an alarm */
      continue;
    }
    *name = *text = 0, a = b = 0;
    sscanf(line, "%63s %63s %ld %ld", verb, name, &a, &b);
    for (r = regions + count - 1; r >= regions && strcmp(r->name, name);) r--;
    if (r < regions) r = NULL;
    int code = obey(verb);
    dprintf(1, "%d %s\n", code, code ? kedge_error(k) : text);
  }
}
