/* An SCR program that does what its arguments say, in turn. A rank's file is PATH.RANK, and holds its dataset's name.
 * In a PATH of the form DIR//NAME it routes DIR, and not the file. In one of the form SHARED+PATH rank 0 also routes
 * the file SHARED, and tells the others where it is.
 *
 *   checkpoint NAME PATH     output NAME PATH     torn NAME PATH    an output in which the job dies once rank 0 has written
 *   open PATH                reads with no SCR call
 *   restart PATH,PATH...     reads them all, if there is a checkpoint
 *   delete NAME              tick                 waits until a second begins
 *   quit                     exits without SCR_Finalize
 *   lag                      all ranks but the first wait a second
 *   header                   from now on rank 0 also writes a file of its own in each dataset
 *   reject                   rejects the checkpoint that is offered */
#define _GNU_SOURCE
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "scr.h"

static int rank;
static bool has_header;

static bool route(const char *wanted, char path[SCR_MAX_FILENAME]) {
  char name[SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "%s.%d", strchr(wanted, '+') ? strchr(wanted, '+') + 1 : wanted, rank);
  char *below = strstr(name, "//");
  if (below) *below = 0;
  if (SCR_Route_file(name, path) != SCR_SUCCESS) return false;
  char *slash = path + strlen(path);
  if (below) strcat(path, below + 1);
  for (; (slash = strchr(slash, '/')); *slash++ = '/') *slash = 0, mkdir(path, 0700);
  return true;
}

/* The ranks are on one machine, so a path outside the working directory stands for one on another node. */
static bool use_shared(const char *wanted, const char *mode) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME] = "", here[SCR_MAX_FILENAME];
  if (!strchr(wanted, '+')) return true;
  snprintf(name, sizeof name, "%.*s", (int)strcspn(wanted, "+"), wanted);
  if (rank == 0) SCR_Route_file(name, path);
  MPI_Bcast(path, sizeof path, MPI_CHAR, 0, MPI_COMM_WORLD);
  bool in_reach = rank == 0 || (getcwd(here, sizeof here) && !strncmp(path, here, strlen(here)));
  FILE *file = in_reach ? fopen(path, mode) : NULL;
  return file && fclose(file) == 0;
}

static bool show(const char *path) {
  char text[64] = "nothing";
  FILE *file = fopen(path, "r");
  bool ok = file && fscanf(file, "%63s", text) == 1;
  if (file) fclose(file);
  printf("rank %d read %s\n", rank, text);
  return ok;
}

static bool write_dataset(const char *verb, const char *name, const char *wanted) {
  char path[SCR_MAX_FILENAME];
  bool torn = !strcmp(verb, "torn");
  SCR_Start_output(name, strcmp(verb, "checkpoint") ? SCR_FLAG_OUTPUT : SCR_FLAG_CHECKPOINT);
  bool ok = use_shared(wanted, "a");
  if (has_header && !rank) ok = ok && route("header", path) && fclose(fopen(path, "w")) == 0;
  FILE *file = !(torn && rank) && route(wanted, path) ? fopen(path, "w") : NULL;
  ok = file && fputs(name, file) >= 0 && fclose(file) == 0 && ok;
  if (torn) MPI_Finalize(), exit(0);
  ok = SCR_Complete_output(ok) == SCR_SUCCESS;
  if (!rank) printf("%s %s %s\n", verb, name, ok ? "succeeded" : "failed");
  return ok;
}

static bool restart(const char *paths) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  for (int have; SCR_Have_restart(&have, name) == SCR_SUCCESS;) {
    if (!have) return true;
    bool ok = SCR_Start_restart(name) == SCR_SUCCESS;
    for (char *wanted = strtok(strdupa(paths), ","); wanted; wanted = strtok(NULL, ","))
      ok &= use_shared(wanted, "r") && route(wanted, path) && show(path);
    if (SCR_Complete_restart(ok) == SCR_SUCCESS) return rank || printf("restarted from %s\n", name);
  }
  return false;
}

static void tick(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (!rank) usleep(1020000 - now.tv_nsec / 1000);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setlinebuf(stdout);
  if (SCR_Init() != SCR_SUCCESS) return MPI_Finalize(), 3;
  bool ok = true;
  for (char **word = argv + 1, *verb; (verb = *word++);) {
    if (!strcmp(verb, "quit")) return MPI_Finalize(), !ok;
    if (!strcmp(verb, "tick")) tick();
    else if (!strcmp(verb, "lag")) sleep(rank > 0);
    else if (!strcmp(verb, "header")) has_header = true;
    else if (!strcmp(verb, "reject")) ok &= SCR_Start_restart(path) == SCR_SUCCESS && SCR_Complete_restart(0) != SCR_SUCCESS;
    else if (!strcmp(verb, "open")) sprintf(path, "%s.%d", *word++, rank), show(path);
    else if (!strcmp(verb, "restart")) ok &= restart(*word++);
    else if (!strcmp(verb, "delete")) ok &= SCR_Delete(*word++) == SCR_SUCCESS;
    else ok &= write_dataset(verb, word[0], word[1]), word += 2;
  }
  ok &= SCR_Finalize() == SCR_SUCCESS;
  MPI_Finalize();
  return !ok;
}
