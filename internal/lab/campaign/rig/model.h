/* One rank of the campaign's model. Each program is model.c, idle.c and the back end of one system. */
#ifndef MODEL_H
#define MODEL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

extern int rank, size;
/* All that a checkpoint must hold. */
extern struct progress {
  int64_t step;
  uint64_t heat; /* sums up all that the other ranks have ever sent */
} progress;
extern uint64_t *words;
extern size_t word_count;
/* The costly results of the set-up, and what makes them. */
extern uint64_t *weights;
extern size_t weight_count;
void compute_weights(void);

/* The value of an argument NAME=VALUE. One that is missing is empty, or 0. */
const char *setting(const char *name);
double number(const char *name);
/* A path in the rig's directory. */
const char *in_rig(const char *name);
/* Ends the rank unless ok. */
void require(bool ok, const char *what);
/* The whole state as one file, which is synced. */
bool state_write(const char *path);
bool state_read(const char *path);

/* Bits of advice. A stop comes with a checkpoint. */
enum { CHECKPOINT = 1, STOP = 2 };
/* The advice of a program that has no library to ask. */
unsigned own_advice(void);

/* The back end. Every rank makes every call, and the advice of rank 0 counts. */
/* Fills the weights. It comes first, and by default it computes them. */
void backend_set_up(void);
void backend_open(void);
/* Leaves the state alone if there is no checkpoint. */
void backend_restore(void);
unsigned backend_advise(void);
void backend_checkpoint(bool last);
void backend_close(void);

#endif
