/* Keeps a snapshot from being complete until its outputs are synced. Whichever is done
 * last, the copy or the sync, sets the table's phase. Neither side waits for the other. */
#include "private.h"

static void end_table(struct view *view, const char *failure) {
  if (failure) kdg_pair(view->table->why, sizeof view->table->why, "void", failure);
  view->table->phase = failure ? VOID : COMPLETE;
  kdg_free_table(view);
}

/* Takes the table of a snapshot whose copy is whole. gate may be NULL. */
void kdg_pass_gate(struct gate *gate, struct view *view) {
  if (gate) gate->view = *view;
  if (gate && atomic_compare_exchange_strong(&gate->state, &(int){SYNCING}, HANDED_OVER)) return;
  end_table(view, gate && gate->spoilt ? gate->why : NULL);
}

/* Says that the syncs have returned. */
void kdg_open_gate(struct gate *gate) {
  if (atomic_exchange(&gate->state, SYNCED) == HANDED_OVER) end_table(&gate->view, gate->spoilt ? gate->why : NULL);
}

/* Voids the snapshot that waits for the syncs, and returns whether there was one. */
bool kdg_shut_gate(struct gate *gate) {
  bool waiting = atomic_compare_exchange_strong(&gate->state, &(int){HANDED_OVER}, SYNCING);
  if (waiting) end_table(&gate->view, NOT_SYNCED);
  return waiting;
}
