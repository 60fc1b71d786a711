#define _GNU_SOURCE
#include "team.h"

#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

/* The driver has connected the node to its parent and children in a tree. They are the descriptors from 3 on. */
enum { FIRST_LINK = 3 };

/* One cache line for each rank, and one more for the result. */
static struct slot {
  _Alignas(64) atomic_long round;
  struct values value;
} *slots;
static struct place me;
static int ranks, children;

const char *setting(const char *name) {
  char variable[64];
  snprintf(variable, sizeof variable, "BENCH_%s", name);
  require(getenv(variable), variable);
  return getenv(variable);
}

double number(const char *name) { return atof(setting(name)); }

void require(bool ok, const char *what) {
  if (ok) return;
  fprintf(stderr, "rank %d failed: %s\n", me.rank, what);
  if (me.local) kill(getppid(), SIGKILL);
  _exit(1);
}

struct place team_start(void) {
  cpu_set_t all, mine;
  require(sched_getaffinity(0, sizeof all, &all) == 0, "sched_getaffinity");
  ranks = CPU_COUNT(&all), children = (int)number("CHILDREN");
  me = (struct place){.node = (int)number("NODE"), .size = (int)number("SIZE")};
  slots = mmap(NULL, (ranks + 1) * sizeof *slots, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(slots != MAP_FAILED, "mmap");
  for (int local = 1; local < ranks && me.local == 0; local++) {
    pid_t pid = fork();
    require(pid >= 0, "fork");
    if (pid == 0) me.local = local, prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  me.rank = (int)number("FIRST_RANK") + me.local;
  CPU_ZERO(&mine);
  for (int core = 0, seen = 0; seen <= me.local; core++)
    if (CPU_ISSET(core, &all) && seen++ == me.local) CPU_SET(core, &mine);
  require(sched_setaffinity(0, sizeof mine, &mine) == 0, "sched_setaffinity");
  return me;
}

static struct values greater(struct values a, struct values b) {
  for (size_t i = 0; i < sizeof a.at / sizeof *a.at; i++)
    if (b.at[i] > a.at[i]) a.at[i] = b.at[i];
  return a;
}

static void tell(int link, struct values value) { require(send(link, &value, sizeof value, MSG_NOSIGNAL) == sizeof value, "another node has gone"); }

static struct values hear(int link) {
  struct values value;
  for (size_t got = 0; got < sizeof value;) {
    ssize_t n = recv(link, (char *)&value + got, sizeof value - got, MSG_DONTWAIT);
    require(n > 0 || (n < 0 && errno == EAGAIN), "another node has gone");
    if (n > 0) got += (size_t)n;
  }
  return value;
}

static struct values await(struct slot *slot, long round) {
  while (atomic_load(&slot->round) < round) continue;
  return slot->value;
}

static void post(struct slot *slot, long round, struct values value) {
  slot->value = value;
  atomic_store(&slot->round, round);
}

struct values team_max_each(struct values value) {
  static long round;
  struct slot *result = &slots[ranks];
  round++;
  if (me.local) {
    post(&slots[me.local], round, value);
    return await(result, round);
  }
  for (int local = 1; local < ranks; local++) value = greater(value, await(&slots[local], round));
  for (int child = 0; child < children; child++) value = greater(value, hear(FIRST_LINK + child));
  if (me.node) {
    tell(FIRST_LINK + children, value);
    value = hear(FIRST_LINK + children);
  }
  for (int child = 0; child < children; child++) tell(FIRST_LINK + child, value);
  post(result, round, value);
  return value;
}

double team_max(double value) { return team_max_each((struct values){{value}}).at[0]; }

void team_end(void) {
  for (int status; me.local == 0 && wait(&status) > 0;) require(status == 0, "another rank failed");
}
