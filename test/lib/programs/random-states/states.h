/* A rank's state as a function of SEED, the step and the rank, for drivers in C, Fortran and Python. It knows nothing of Kedge.
 *
 * BYTES bounds the largest item. With BLOCKS=1 each item is a block of a global array, and with DENSE=1 few bytes compress well.
 * SALT chooses what a checkpoint must not depend on: the division among ranks, the order, the alignment, the strides, and what memory holds before a load.
 * ACTIONS has steps to save, and negated ones to load. */
#include <stdint.h>

struct item {
  char *at;
  int64_t id, is_file, is_block, width;
  int64_t shape[2], strides[2], global[2], offset[2]; /* the first index varies fastest, and strides are in bytes */
};

/* Checks the last load, and prepares the next action. It returns 0 after the last.
 * The first call comes before the driver connects, or else the agent would have fetched everything by the time of the load. */
int64_t next_action(int strided);
/* NULL past the last. */
const struct item *item_at(int index);
/* Overwrites an item that has just been saved. */
void spoil(int index);
/* Writes or reads the file, as the action asks. */
void pass_file(int index, const char *path);
/* The level to wait for after this save, or 0 to go straight on to the next. */
int level_to_await(void);
uint64_t choose(uint64_t among);
