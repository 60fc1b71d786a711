/* Makes one machine look like a cluster to libraries that are linked into the
 * ranks. A function defined in the program takes the place of libc's or MPI's,
 * so this needs no privilege and no change to any library. */
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "bench.h"

#define NEXT(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

/* Metadata and MPI's own messages pass free. */
enum { FREE_BYTES = 4096, PIECE_BYTES = 1 << 20 };

static bool starting_mpi;
static char local_dir[PATH_MAX];
static const char *store_dir;
static double store_rate;
/* The node's free cores, or all of its cores if none is free. */
static cpu_set_t helper_cores;
/* When the store will have served all that it has been asked for. Every rank maps the same word. */
static _Atomic long long *store_free_ns;

/* From the environment, since VeloC asks for the host's name before main. */
static int node(void) {
  return atoi(getenv("OMPI_COMM_WORLD_RANK")) * (int)number("NODES") / atoi(getenv("OMPI_COMM_WORLD_SIZE"));
}

const char *site_local_dir(void) { return local_dir; }

/* Gives the node its share of BENCH_CORES, and binds this process to one of those, as launchers do. */
static void bind_to_core(void) {
  int cores[CPU_SETSIZE], count = 0, nodes = (int)number("NODES");
  for (char *list = (char *)setting("CORES"); *list; list += *list == ',') cores[count++] = (int)strtol(list, &list, 10);
  sched_getaffinity(0, sizeof helper_cores, &helper_cores);
  if (count == 0) return;
  const int each = count / nodes, *own = cores + node() * each, processes = atoi(getenv("OMPI_COMM_WORLD_SIZE")) / nodes;
  cpu_set_t mine;
  CPU_ZERO(&mine);
  CPU_ZERO(&helper_cores);
  for (int i = 0; i < each; i++) {
    if (number("ROAM") || i == atoi(getenv("OMPI_COMM_WORLD_RANK")) % processes) CPU_SET(own[i], &mine);
    if (i >= processes || processes == each) CPU_SET(own[i], &helper_cores);
  }
  require(NEXT(sched_setaffinity)(0, sizeof mine, &mine) == 0, "sched_setaffinity");
}

void site_enter(void) {
  int threads;
  bind_to_core();
  starting_mpi = true;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &threads);
  starting_mpi = false;
  setvbuf(stdout, NULL, _IOLBF, 0);
  printf("@ pid.%d %d\n", node(), getpid());
  snprintf(local_dir, sizeof local_dir, "%s/node%d", setting("LOCAL"), node());
  mkdir(local_dir, 0700);

  store_dir = setting("STORE");
  store_rate = number("STORE_RATE");
  if (store_rate == 0) return;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/store-clock", setting("LOCAL"));
  int fd = open(path, O_RDWR | O_CREAT, 0600);
  require(fd >= 0 && ftruncate(fd, sizeof *store_free_ns) == 0, path);
  void *shared = mmap(NULL, sizeof *store_free_ns, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  require(shared != MAP_FAILED, path);
  close(fd);
  store_free_ns = shared;
}

void site_await_kill(void) {
  for (;;) pause();
}

int gethostname(char *name, size_t capacity) {
  if (starting_mpi) return NEXT(gethostname)(name, capacity);
  snprintf(name, capacity, "%s-%d", setting("NAME"), node());
  return 0;
}

int MPI_Comm_split_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm *result) {
  if (type != MPI_COMM_TYPE_SHARED) return PMPI_Comm_split_type(comm, type, key, info, result);
  return MPI_Comm_split(comm, node(), key, result);
}

/* Kedge's agent finds the free cores by itself. The other libraries' threads are put there. */
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
  int error = NEXT(pthread_create)(thread, attributes, start, argument);
  if (!error && !starting_mpi && !getenv("KEDGE_SOCKET")) pthread_setaffinity_np(*thread, sizeof helper_cores, &helper_cores);
  return error;
}

int sched_setaffinity(pid_t pid, size_t bytes, const cpu_set_t *cores) {
  return starting_mpi ? NEXT(sched_setaffinity)(pid, bytes, cores) : NEXT(sched_setaffinity)(pid, sizeof helper_cores, &helper_cores);
}

static bool in_store(int fd) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, store_dir, strlen(store_dir));
}

/* Sleeps for as long as the store takes to move the bytes. Turns are taken a
 * piece at a time, so that a killed job leaves no long queue behind. */
static void throttle(int fd, size_t bytes) {
  if (!store_free_ns || bytes <= FREE_BYTES || !in_store(fd)) return;
  for (size_t piece; bytes > 0; bytes -= piece) {
    piece = bytes < PIECE_BYTES ? bytes : PIECE_BYTES;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long long now = time.tv_sec * 1000000000LL + time.tv_nsec, free_ns = *store_free_ns, end;
    do end = (free_ns > now ? free_ns : now) + (long long)(1e9 * piece / store_rate);
    while (!atomic_compare_exchange_weak(store_free_ns, &free_ns, end));
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){end / 1000000000, end % 1000000000}, NULL);
  }
}

#define THROTTLED(result, function, parameters, arguments, fd, bytes) \
  result function parameters {                                        \
    static __typeof__(&function) _Atomic next;                        \
    if (!next) next = NEXT(function);                                 \
    throttle(fd, bytes);                                              \
    return next arguments;                                            \
  }

THROTTLED(ssize_t, read, (int fd, void *p, size_t n), (fd, p, n), fd, n)
THROTTLED(ssize_t, write, (int fd, const void *p, size_t n), (fd, p, n), fd, n)
THROTTLED(ssize_t, pread, (int fd, void *p, size_t n, off_t at), (fd, p, n, at), fd, n)
THROTTLED(ssize_t, pwrite, (int fd, const void *p, size_t n, off_t at), (fd, p, n, at), fd, n)
THROTTLED(size_t, fread, (void *p, size_t size, size_t n, FILE *f), (p, size, n, f), fileno(f), size *n)
THROTTLED(size_t, fwrite, (const void *p, size_t size, size_t n, FILE *f), (p, size, n, f), fileno(f), size *n)
