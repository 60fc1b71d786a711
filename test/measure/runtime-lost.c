/* An MPI job whose steps take 20 ms each. Rank 0 appends each step's number, start and end to the file "steps", which is the
 * outside clock of runtime-lost.sh. It has SETUP seconds of set-up before it opens Kedge. WAIT=1 waits for each save.
 * With WATCHED=1 it does not call Kedge, and writes a restart file every 150 steps. */
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define MUST(ok) \
  if (!(ok)) fprintf(stderr, "%s\n", kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1)

static long setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return (double)t.tv_sec + (double)t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  static double field[1 << 19];
  long step = setting("KEDGE_RESTORED_STEP"), watched = setting("WATCHED");
  int rank;
  kedge_t *k = NULL;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sleep((unsigned)setting("SETUP"));
  if (!watched) {
    kedge_info_t from;
    MUST(kedge_open_mpi(&k, "clock", MPI_COMM_WORLD) == KEDGE_OK);
    MUST(kedge_protect(k, "field", field, sizeof field) == KEDGE_OK);
    MUST(kedge_restore(k, &from) >= 0);
    step = from.step;
  }
  FILE *log = fopen(rank ? "/dev/null" : "steps", "a");
  for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW);) {
    double began = now();
    usleep(20000);
    field[++step % 1000] = began;
    if (watched) {
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      kedge_advise_mpi(k, &advice, MPI_COMM_WORLD); /* which is the step's barrier */
    }
    fprintf(log, "%ld %.4f %.4f\n", step, began, now());
    fflush(log);
    if (watched && rank == 0 && step % 150 == 0) {
      char name[40];
      snprintf(name, sizeof name, "restart.%ld", step);
      FILE *restart = fopen(name, "w");
      fwrite(field, sizeof field, 1, restart);
      fclose(restart);
    }
    if (advice) MUST(kedge_checkpoint(k, step, advice & KEDGE_STOP_NOW ? KEDGE_REQUIRED : 0) >= 0);
    if (advice && setting("WAIT")) kedge_wait(k, KEDGE_SAVED, -1, NULL);
  }
  MUST(kedge_wait(k, KEDGE_DURABLE, -1, NULL) == KEDGE_OK);
  kedge_close(k);
  MPI_Finalize();
}
