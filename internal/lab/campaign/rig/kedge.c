/* Kedge's C interface, as far as every release has it, and the remembered set-up of those that have that. */
#include <kedge_mpi.h>

#include "model.h"

static kedge_t *kedge;

static void check(int code) { require(code >= 0, kedge_error(kedge)); }

#ifdef REMEMBERS_SET_UP
void backend_set_up(void) {
  int code;
  check(kedge_open_mpi(&kedge, "campaign", MPI_COMM_WORLD));
  while (kedge_setting_up(kedge, "weights", 0, &code)) {
    if (!kedge_is_loading(kedge)) compute_weights();
    int64_t count = (int64_t)weight_count;
    kedge_fields(kedge, &(kedge_field_t){"weights", weights, "i8", 1, &count, .order = KEDGE_ORDER_C}, 1);
  }
  check(code);
}
#endif

void backend_open(void) {
  if (!kedge) check(kedge_open_mpi(&kedge, "campaign", MPI_COMM_WORLD));
  check(kedge_protect(kedge, "words", words, word_count * sizeof *words));
  check(kedge_protect(kedge, "progress", &progress, sizeof progress));
}

void backend_restore(void) {
  int code;
  while ((code = kedge_restore(kedge, NULL)) == KEDGE_ELOST) {} /* the next try takes another checkpoint */
  check(code);
}

unsigned backend_advise(void) {
  unsigned advice;
  check(kedge_advise(kedge, &advice));
  return (advice & KEDGE_CHECKPOINT_NOW ? CHECKPOINT : 0) | (advice & KEDGE_STOP_NOW ? STOP : 0);
}

void backend_checkpoint(bool last) { check(kedge_checkpoint(kedge, progress.step, last ? KEDGE_REQUIRED : 0)); }
void backend_close(void) { check(kedge_close(kedge)); }
