/* No library, and no checkpoints: the unbroken run. */
#include "model.h"

void backend_open(void) {}
void backend_restore(void) {}
unsigned backend_advise(void) { return 0; }
void backend_checkpoint(bool last) { (void)last; }
void backend_close(void) {}
