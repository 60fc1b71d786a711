/* VeloC processes without MPI. The library's limits on its waits are minutes to an hour, so this program stands in for three of its calls, and cuts them to seconds.
 *
 *   veloc_slow_store save VERSION...     takes those versions, and waits for each to be saved
 *   veloc_slow_store reject              rejects the newest version, and restarts from the one before */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#include "veloc.h"

static _Thread_local int paused;

int poll(struct pollfd *fds, nfds_t count, int ms) {
  int (*real)(struct pollfd *, nfds_t, int) = dlsym(RTLD_NEXT, "poll");
  paused |= !count;
  return real(fds, count, count || !ms ? ms : 2);
}

/* Once it has paused, a process asks for the list in only one round of a hundred, and finds none in the others. Each would take longer than the pause. */
int kedge_list_kept(void *k, void **kept, size_t *count) {
  static int rounds;
  int (*real)(void *, void **, size_t *) = dlsym(RTLD_NEXT, "kedge_list_kept");
  if (paused && ++rounds % 100) return paused = 0, *kept = NULL, *count = 0, 0;
  return paused = 0, real(k, kept, count);
}

int kedge_wait(void *k, int level, double seconds, void *info) {
  int (*real)(void *, int, double, void *) = dlsym(RTLD_NEXT, "kedge_wait");
  return real(k, level, seconds > 600 ? 6 : seconds, info);
}

static void must(int code) {
  if (code != VELOC_SUCCESS) _exit(3);
}

static int restart(int newest, int valid) {
  int version = VELOC_Restart_test("model", newest);
  if (version <= 0) _exit(4);
  must(VELOC_Restart_begin("model", version));
  must(VELOC_Recover_mem());
  int code = VELOC_Restart_end(valid);
  if (valid) must(code);
  return version;
}

int main(int argc, char **argv) {
  static char state[4000000];
  setlinebuf(stdout);
  must(VELOC_Init_single(atoi(getenv("OMPI_COMM_WORLD_RANK")), ""));
  must(VELOC_Mem_protect(0, state, sizeof state, 1));
  if (!strcmp(argv[1], "reject")) printf("restarted from version %d\n", restart(restart(0, 0) - 1, 1));
  for (int i = 2; i < argc; i++) {
    if (getrandom(state, sizeof state, 0) < 0) return 2;
    must(VELOC_Checkpoint("model", atoi(argv[i])));
    must(VELOC_Checkpoint_wait());
    printf("saved version %s\n", argv[i]);
  }
  must(VELOC_Finalize(0));
}
