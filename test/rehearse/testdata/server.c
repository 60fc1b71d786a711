/* A model on rank 0, and an I/O server outside Kedge on rank 1, which keeps records until it is told to write them.
 * With an argument, the model tells it to before each checkpoint. */
#include <fcntl.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) perror(#ok), MPI_Abort(MPI_COMM_WORLD, 1)

enum { STEPS = 6, EVERY = 3, FLUSH = -1, END = -2 };

static void serve(void) {
  int file = open("history", O_WRONLY | O_CREAT, 0600), held[STEPS], count = 0, message = 0;
  while (message != END) {
    MPI_Recv(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (message > 0) {
      held[count++] = message;
      continue;
    }
    for (; count; count--) MUST(pwrite(file, &held[count - 1], sizeof *held, held[count - 1] * sizeof *held) > 0);
    MUST(!fsync(file));
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
}

static void tell(int message) {
  MPI_Send(&message, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (message < 0) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void compute(MPI_Comm model, int flushes) {
  static int step;
  kedge_t *k;
  MUST(!kedge_open_mpi(&k, "served", model) && !kedge_protect(k, "step", &step, sizeof step) && kedge_restore(k, NULL) >= 0);
  while (step < STEPS) {
    tell(++step);
    if (step % EVERY) continue;
    if (flushes) tell(FLUSH);
    MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED));
  }
  tell(END);
  kedge_close(k);
}

int main(int argc, char **argv) {
  int rank;
  MPI_Comm part;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &part);
  if (rank) serve();
  else compute(part, argc > 1);
  return MPI_Finalize();
}
