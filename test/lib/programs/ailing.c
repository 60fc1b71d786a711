/* ailing [FIELD]: a coupled model with no MPI, whose ranks meet in a shared file at each step of 20 ms. It saves every 10 steps,
 * and ends once there is a file "finish". With FIELD it has one more region, of that name.
 *
 * A file named TROUBLE.WHO troubles a node, such as node1, or a rank, such as rank1. TROUBLE is one of:
 *   crash  it dies in its next step          stillborn  it dies before kedge_open
 *   hang   it stops in its next step         asleep     it sleeps for ever
 *   slow   it is stopped for two thirds of the time, so its steps take three times as long
 *   heavy  it has three times the work */
#define _GNU_SOURCE
#include <fcntl.h>
#include <kedge.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "ailing: %s\n", kedge_error(k)), exit(1)

static int rank, size;
static char node[64];
static struct { atomic_long arrivals, verdict[2]; } *shared;

static int setting(const char *const *names) {
  for (; *names; names++)
    if (getenv(*names)) return atoi(getenv(*names));
  abort();
}

static int has(const char *trouble) {
  char of_node[128], of_rank[128];
  snprintf(of_node, sizeof of_node, "%s.%s", trouble, node);
  snprintf(of_rank, sizeof of_rank, "%s.rank%d", trouble, rank);
  return !access(of_node, F_OK) || !access(of_rank, F_OK);
}

/* A stop that falls inside a sleep would not lengthen it, so work is many short sleeps. */
static void work(int ms) {
  while (ms--) usleep(1000);
}

static void hinder(pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (; getppid() == parent; usleep(5000))
    if (has("slow")) kill(parent, SIGSTOP), usleep(10000), kill(parent, SIGCONT);
  _exit(0);
}

/* Returns rank 0's word once all have come. */
static long meet(long word) {
  static long meetings;
  if (!rank) shared->verdict[meetings % 2] = word;
  for (shared->arrivals++; shared->arrivals < (meetings + 1) * size;) usleep(1000);
  return shared->verdict[meetings++ % 2];
}

int main(int argc, char **argv) {
  rank = setting((const char *[]){"KEDGE_RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID", NULL});
  size = setting((const char *[]){"KEDGE_SIZE", "OMPI_COMM_WORLD_SIZE", "SLURM_NTASKS", NULL});
  const char *name = getenv("SLURMD_NODENAME") ?: strrchr(getenv("KEDGE_SOCKET"), '/') + 1;
  sscanf(name, "%63[a-z0-9]", node);
  setvbuf(stdout, NULL, _IOLBF, 0);
  pid_t self = getpid();
  if (!fork()) hinder(self);
  char path[256];
  snprintf(path, sizeof path, "meeting.%s", getenv("KEDGE_RUN"));
  int file = open(path, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, sizeof *shared) || (shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) == MAP_FAILED) abort();
  if (has("stillborn")) meet(0), raise(SIGBUS);

  kedge_t *k;
  kedge_info_t from;
  long sum = 0, extra = 0;
  MUST(kedge_open(&k, &(kedge_options_t){.job = "ailing"}) == KEDGE_OK);
  meet(0);
  MUST(kedge_protect_same(k, "sum", &sum, "i8", 1, (int64_t[]){1}, KEDGE_ORDER_C) == KEDGE_OK);
  if (argc > 1) MUST(kedge_protect(k, argv[1], &extra, sizeof extra) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  long step = from.step;
  if (sum != step * (step + 1) / 2) abort();
  if (!rank) printf("from step %ld with %d ranks\n", step, size);
  for (long last = 0; !last;) {
    if (has("crash")) raise(SIGBUS);
    while (has("hang")) raise(SIGSTOP);
    while (has("asleep")) pause();
    work(has("heavy") ? 60 : 20);
    sum += ++step;
    unsigned advice;
    MUST(kedge_advise(k, &advice) == KEDGE_OK);
    last = meet(!access("finish", F_OK) || advice & KEDGE_STOP_NOW);
    if (step % 10 && !last) continue;
    MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    if (!rank) printf("saved step %ld\n", step);
  }
  return kedge_close(k) != KEDGE_OK;
}
