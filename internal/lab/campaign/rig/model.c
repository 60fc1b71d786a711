/* A coupled model: three quarters of the ranks have ocean, and the rest have ice. In each step a rank changes the low bits of
 * every wet value by what its neighbours and the other component have sent, so a wrong restore spoils the final digest.
 * One machine cannot compute for a whole cluster, so the rest of a step, and the set-up, are slept.
 *
 * Rank 0 tells the campaign's clock what the job is doing, in lines that clock.go reads. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <math.h>
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#include "model.h"

/* So few bits change that the sample packs as it did. */
static const uint64_t NOISY = 0xff;

int rank, size;
struct progress progress;
uint64_t *words, *weights;
size_t word_count, weight_count;

static char **arguments, host[64];
static int clock_fd;
static uint64_t mesh; /* sums up the weights */
static double step_ends, worked_since_save, save_cost;

/* What each rank sends to all in a step. */
static struct message {
  uint64_t flux, advice;
  double paused, work;
} *messages;

const char *setting(const char *name) {
  size_t length = strlen(name);
  for (char **word = arguments; *word; word++)
    if (!strncmp(*word, name, length) && (*word)[length] == '=') return *word + length + 1;
  return "";
}

double number(const char *name) { return atof(setting(name)); }

const char *in_rig(const char *name) {
  char *path;
  require(asprintf(&path, "%s/%s", setting("rig"), name) > 0, "out of memory");
  return path;
}

void require(bool ok, const char *what) {
  if (ok) return;
  fprintf(stderr, "rank %d failed: %s\n", rank, what);
  _exit(1);
}

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec + (double)t.tv_nsec / 1e9;
}

static void sleep_until(double time) {
  struct timespec t = {(time_t)time, (long)(fmod(time, 1) * 1e9)};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, NULL) == EINTR) {}
}

static void tell(const char *event, double paused) {
  if (rank == 0) dprintf(clock_fd, "%s %" PRId64 " %f\n", event, progress.step, paused);
}

static uint64_t scramble(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return x ^ x >> 31;
}

static int ocean_ranks(void) { return size - size / 4; }

/* A rank's shard is from half to one and a half times the mean of its component, and ice has half as much as ocean. */
static double weight(int r) { return (0.5 + (double)(scramble((uint64_t)r + 1) % 1000) / 1000) * (r < ocean_ranks() ? 1 : 0.5); }

static void fill(void) {
  double total = 0;
  for (int r = 0; r < size; r++) total += weight(r);
  word_count = (size_t)(number("bytes") * size * weight(rank) / total / 8);
  words = mmap(NULL, word_count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int file = open(in_rig("sample"), O_RDONLY);
  size_t count = (size_t)lseek(file, 0, SEEK_END) / 8, first = scramble(~(uint64_t)rank) % count;
  const uint64_t *sample = mmap(NULL, count * 8, PROT_READ, MAP_PRIVATE, file, 0);
  require(words != MAP_FAILED && sample != MAP_FAILED, "no memory for the state");
  for (size_t i = 0; i < word_count; i++) words[i] = sample[(first + i) % count];
}

/* A library is taken to spare a relaunch two thirds of the set-up, as Kedge did for FESOM2 on 16 ranks. Its results are a quarter of the state. */
static const double SPARABLE = 2.0 / 3;

void compute_weights(void) {
  double began = now();
  for (size_t i = 0; i < weight_count; i++) weights[i] = scramble(word_count + i);
  sleep_until(began + SPARABLE * number("set-up"));
  MPI_Barrier(MPI_COMM_WORLD);
}

__attribute__((weak)) void backend_set_up(void) { compute_weights(); }

static void set_up(void) {
  double began = now();
  fill();
  require((weights = calloc(weight_count = word_count / 4, sizeof *weights)), "out of memory");
  sleep_until(began + (1 - SPARABLE) * number("set-up"));
  backend_set_up();
  for (size_t i = 0; i < weight_count; i++) mesh = scramble(mesh + weights[i]);
}

bool state_write(const char *path) {
  FILE *file = fopen(path, "w");
  return file && fwrite(words, 8, word_count, file) == word_count && fwrite(&progress, sizeof progress, 1, file) == 1 &&
         fflush(file) == 0 && fsync(fileno(file)) == 0 && fclose(file) == 0;
}

bool state_read(const char *path) {
  FILE *file = fopen(path, "r");
  return file && fread(words, 8, word_count, file) == word_count && fread(&progress, sizeof progress, 1, file) == 1 && fclose(file) == 0;
}

/* Unless an interval is given, it is Daly's for what the saves have cost so far. */
unsigned own_advice(void) {
  static const char *stop;
  if (!stop) stop = in_rig("stop");
  if (access(stop, F_OK) == 0) return CHECKPOINT | STOP;
  double between_faults = number("between-faults"), ratio = save_cost / (2 * between_faults);
  double daly = sqrt(2 * save_cost * between_faults) * (1 + sqrt(ratio) / 3 + ratio / 9) - save_cost;
  return worked_since_save >= (number("interval") ? number("interval") : daly) ? CHECKPOINT : 0;
}

static void *spin(void *core) {
  sched_setaffinity(0, sizeof(cpu_set_t), core);
  for (;;) continue;
  return NULL;
}

/* A slept step would show no cause of its slowness. So on a slow node a thread really computes, and a stray process takes
 * its share of that thread's core. Each level of niceness lowers a process's weight 1.25 times. */
static void share_a_core(double factor) {
  static cpu_set_t core;
  if (CPU_COUNT(&core)) return;
  CPU_SET(sched_getcpu(), &core);
  int niceness = (int)lround(-log(factor - 1) / log(1.25));
  pid_t self = getpid();
  if (fork() == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) || getppid() != self || nice(niceness) == -1) _exit(1);
    spin(&core);
  }
  pthread_t thread;
  require(pthread_create(&thread, NULL, spin, &core) == 0, "no thread");
}

/* A bad node has a file with the factor by which it is slow, or with 0 if it crashes its ranks. */
static double slowness(void) {
  static char *path;
  if (!path) require(asprintf(&path, "%s/%s.trouble", in_rig("nodes"), host) > 0, "out of memory");
  double factor = 1;
  FILE *file = fopen(path, "r");
  if (file) require(fscanf(file, "%lf", &factor) == 1 && fclose(file) == 0, path);
  if (factor == 0) raise(SIGBUS);
  if (factor > 1) share_a_core(factor);
  return factor;
}

static void sweep(void) {
  const uint64_t change = progress.heat | 1;
  for (uint64_t *word = words, *end = word + word_count; word < end; word++) {
    uint64_t high = *word & ~NOISY, magnitude = high << 1, wet = -((magnitude | -magnitude) >> 63);
    *word = high | ((*word + (change & wet)) & NOISY);
  }
}

/* Returns the advice. saved is how long a checkpoint has just taken on this rank.
 *
 * A step lasts as long as the slowest rank's work and the longest stay in the library together. Its messages travel during the
 * sleep, since their time cannot be scaled, and would mostly show how busy the machine is. */
static unsigned step(double seconds, double saved) {
  sweep();
  double asked = now(), longest = 0, paused = 0;
  unsigned advice = backend_advise();
  double stayed = saved + now() - asked;
  struct message mine = {words[progress.heat % word_count] + progress.heat, advice, stayed, seconds * slowness()};
  MPI_Allgather(&mine, sizeof mine, MPI_BYTE, messages, sizeof mine, MPI_BYTE, MPI_COMM_WORLD);
  int ocean = ocean_ranks(), partner = rank < ocean ? size - 1 - rank / 3 : (rank - ocean) * 3;
  uint64_t neighbours = messages[(rank + 1) % size].flux + 3 * messages[(rank + size - 1) % size].flux;
  progress.heat = scramble(progress.heat + mesh + neighbours + 5 * messages[partner].flux);
  progress.step++;
  for (int r = 0; r < size; r++) paused = fmax(paused, messages[r].paused), longest = fmax(longest, messages[r].work);
  step_ends = fmax(step_ends + longest + paused, now());
  sleep_until(step_ends);
  worked_since_save += seconds;
  if (saved > 0) save_cost = (3 * save_cost + paused) / 4;
  tell("step", paused);
  return (unsigned)messages[0].advice;
}

static void tell_digest(void) {
  uint64_t mine = progress.heat, all;
  for (size_t i = 0; i < word_count; i++) mine = scramble(mine + words[i]);
  MPI_Reduce(&mine, &all, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) dprintf(clock_fd, "digest %" PRId64 " 0 %016" PRIx64 "\n", progress.step, all);
}

/* With steps=N the job ends after so many, and gives its digest. Only the first paced=N of them sleep. */
static void run(void) {
  const int64_t first = progress.step, steps = (int64_t)number("steps"), paced = (int64_t)number("paced");
  tell("restored", 0);
  step_ends = now();
  for (double paused = 0; !steps || progress.step < first + steps;) {
    bool hurried = steps && progress.step >= first + paced;
    unsigned advice = step(hurried ? 0 : number("step"), paused);
    paused = 0;
    if (steps || !(advice & CHECKPOINT)) continue;
    tell(advice & STOP ? "stopping" : "saving", 0);
    double began = now();
    backend_checkpoint(advice & STOP);
    paused = now() - began, worked_since_save = 0;
    if (advice & STOP) return;
  }
  tell_digest();
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  arguments = argv, save_cost = number("save-cost");
  require((clock_fd = open(in_rig("clock"), O_WRONLY)) >= 0 && gethostname(host, sizeof host) == 0, "the clock");
  require((messages = calloc((size_t)size, sizeof *messages)), "out of memory");
  dprintf(clock_fd, "placed %d 0 %s\n", rank, host);
  tell("started", 0);
  set_up();
  tell("set-up", 0);
  backend_open();
  backend_restore();
  MPI_Barrier(MPI_COMM_WORLD);
  if (!number("flush-only")) run();
  backend_close();
  return MPI_Finalize();
}
