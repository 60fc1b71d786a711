/* A test program is a table of scenarios, each one run of a job. Its first argument picks one. */
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int rank, size;
static const char *argument = "";

#define EXPECT(condition)                                                           \
  do {                                                                              \
    if (condition) break;                                                           \
    fprintf(stderr, "rank %d, line %d: expected %s\n", rank, __LINE__, #condition); \
    MPI_Abort(MPI_COMM_WORLD, 1);                                                   \
  } while (0)

struct scenario {
  const char *name;
  void (*run)(void);
};
#define SCENARIO(function) \
  { #function, function }

static int play(const struct scenario *scenario, int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc > 2) argument = argv[2];
  while (scenario->name && strcmp(scenario->name, argv[1])) scenario++;
  EXPECT(scenario->name);
  scenario->run();
  return MPI_Finalize();
}

static void write_number(const char *path, int number) {
  FILE *file = fopen(path, "w");
  EXPECT(file && fprintf(file, "%d", number) > 0 && fclose(file) == 0);
}

/* -1 if there is no such file. */
static int read_number(const char *path) {
  int number = -1;
  FILE *file = fopen(path, "r");
  EXPECT(!file || (fscanf(file, "%d", &number) == 1 && fclose(file) == 0));
  return number;
}
