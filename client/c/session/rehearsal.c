/* A rank's part in `kedge rehearse`, which needs the same checkpoints of every run, and a kill at a known place. */
#include "private.h"

bool kdg_rehearsing(const kedge_t *k) { return k->rehearsed && k->session->calls <= k->rehearsed; }

/* Begins a checkpoint call, and returns flags to add to it. */
unsigned kdg_rehearse(kedge_t *k) {
  if (!kdg_rehearsing(k)) return 0;
  if (k->session->calls < k->rehearsed) return KEDGE_REQUIRED | KEDGE_PIN;
  const char *cue = kdg_env("KEDGE_REHEARSAL_CUE");
  if (!cue) return 0;
  /* A whole interval's work is unsaved now. The rehearsal sees the file, and ends the job. */
  int fd = open(cue, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (fd < 0) return 0;
  close(fd);
  for (;;) pause();
}
