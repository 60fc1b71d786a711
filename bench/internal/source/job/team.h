/* The ranks of a coupled job, with no MPI: one process starts a node's ranks, and nodes meet over TCP. */
#ifndef TEAM_H
#define TEAM_H

#include <stdbool.h>

struct place {
  int node, local; /* local is the rank's index in its node */
  int rank, size;
};

/* The driver's settings, from BENCH_<name> in the environment. */
const char *setting(const char *name);
double number(const char *name);
/* Ends the job unless ok. */
void require(bool ok, const char *what);

/* Forks a rank onto each core of this process, and returns in all of them. */
struct place team_start(void);
/* A barrier that returns the greatest value. Ranks spin in it, as MPI's do. */
double team_max(double value);

/* The same for several numbers in one barrier. */
struct values { double at[3]; };
struct values team_max_each(struct values value);
/* Returns once the node's other ranks have ended well. */
void team_end(void);

#endif
