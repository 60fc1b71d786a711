/* One run of full-node.sh: `model NAME RANKS PARTNER_RANKS BYTES AGENT_PID PHASE...`. It forks the ranks of both nodes,
 * each with BYTES of state. For each phase it prints the slowest rank's seconds, and the processor seconds of the agent.
 *
 *   start     open, and find no checkpoint
 *   restore   open, restore, and check every word; the step that it got goes to the file `restored`
 *   save      take the next step's checkpoint, and wait until it is saved and the agent is quiet
 *   drain     wait until that is durable
 *
 * So that one machine can hold a node and its partner, the states that are saved overlap, and take an eighth of their size.
 * No two ranks have the same word at the same place. A restore goes to memory of the rank's own. */
#include <kedge.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { OVERLAP = 8, PAGE_WORDS = 512 };

static int rank, size;
static size_t words, stride;
static uint64_t *field;
static int64_t step;
static kedge_t *k;
static kedge_options_t options;
static pthread_barrier_t *barrier;
static clockid_t agent;
static double began, agent_began;

static void require(int ok, const char *why) {
  if (!ok) fprintf(stderr, "rank %d: %s\n", rank, why ? why : kedge_error(k)), exit(1);
}

static void *map(size_t bytes, int kind) {
  void *p = mmap(NULL, bytes, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
  require(p != MAP_FAILED, "no memory");
  madvise(p, bytes, MADV_HUGEPAGE);
  return p;
}

static double seconds(clockid_t clock) {
  struct timespec t;
  require(!clock_gettime(clock, &t), "the agent has ended");
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void begin(void) {
  pthread_barrier_wait(barrier);
  if (rank == 0) began = seconds(CLOCK_MONOTONIC), agent_began = seconds(agent);
  pthread_barrier_wait(barrier);
}

static void report(const char *phase) {
  pthread_barrier_wait(barrier);
  if (rank == 0) printf(" %s %.2f/%.1f", phase, seconds(CLOCK_MONOTONIC) - began, seconds(agent) - agent_began), fflush(stdout);
}

static void report_when_quiet(void) {
  for (double before = -1; rank == 0 && seconds(agent) - before > 0.2; usleep(100000)) before = seconds(agent);
  report("quiet");
}

/* Half of each word is noise, and the zeros make up for the codec's bitmaps, so the state packs to half. */
static uint64_t word(size_t i) {
  if ((i >> 10) % 24 == 0) return 0;
  uint64_t x = (uint64_t)step * 0x9e3779b97f4a7c15u + i;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u, x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return (uint32_t)(x ^ x >> 31);
}

static int resume(uint64_t *state) {
  kedge_info_t from = {0};
  require(!kedge_open(&k, &options) && !kedge_protect(k, "state", state, words * 8), NULL);
  int result = kedge_restore(k, &from);
  step = from.step;
  return result;
}

static void start(void) {
  begin();
  require(resume(field + rank * stride) == KEDGE_NONE, NULL);
  report("start");
  report_when_quiet();
}

static void restore(void) {
  uint64_t *state = memset(map(words * 8, MAP_PRIVATE), 1, words * 8);
  begin();
  require(resume(state) == KEDGE_OK, NULL);
  report("restore");
  for (size_t i = 0; i < words; i++) require(state[i] == word(rank * stride + i), "a restored word is wrong");
  require(!kedge_protect(k, "state", field + rank * stride, words * 8), NULL);
  munmap(state, words * 8);
  if (rank) return;
  FILE *file = fopen("restored", "w");
  require(file && fprintf(file, "%lld\n", (long long)step) > 0 && !fclose(file), "cannot note the step");
}

static void save(void) {
  step++;
  for (size_t i = rank * stride, end = i + (rank < size - 1 ? stride : words); i < end; i++) field[i] = word(i);
  pthread_barrier_wait(barrier);
  for (size_t i = 0; i < words; i += PAGE_WORDS) (void)*(volatile uint64_t *)&field[rank * stride + i]; /* maps the others' pages */
  begin();
  require(!kedge_checkpoint(k, step, KEDGE_REQUIRED), NULL);
  report("pause");
  require(!kedge_wait(k, KEDGE_SAVED, -1, NULL), NULL);
  report("saved");
  report_when_quiet();
}

static void drain(void) {
  require(!kedge_wait(k, KEDGE_DURABLE, -1, NULL), NULL);
  report("durable");
}

static void run(char **phases) {
  for (; *phases; phases++) {
    if (!strcmp(*phases, "start")) start();
    if (!strcmp(*phases, "restore")) restore();
    if (!strcmp(*phases, "save")) save();
    if (!strcmp(*phases, "drain")) drain();
  }
  begin();
  require(!kedge_close(k), "the close failed");
  report("close");
}

int main(int argc, char **argv) {
  require(argc > 6 && !clock_getcpuclockid(atoi(argv[5]), &agent), "start this with full-node.sh");
  int ranks = atoi(argv[2]);
  size = ranks + atoi(argv[3]), words = strtoull(argv[4], NULL, 10) / 8, stride = words / OVERLAP;
  field = map((size * stride + words) * 8, MAP_SHARED);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(barrier = map(sizeof *barrier, MAP_SHARED), &shared, size);
  for (rank = 0; rank < size; rank++) {
    pid_t child = fork();
    require(child >= 0, "cannot fork");
    if (child) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    options = (kedge_options_t){.run = argv[1], .rank = rank, .size = size, .socket = rank < ranks ? "a.sock" : "b.sock", .snapshot = "copy"};
    run(argv + 6);
    return 0;
  }
  for (int status; wait(&status) > 0;)
    if (status) return 1;
}
