/* Rank 1 skips the pin of step 2. Both ranks save step 3 once the file go-on exists. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  kedge_t *k;
  int state = 0, rank = atoi(getenv("KEDGE_RANK"));
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", &state, sizeof state) || kedge_restore(k, NULL) < 0 || kedge_checkpoint(k, 1, KEDGE_REQUIRED) ||
      kedge_wait(k, KEDGE_SAVED, 60, NULL) || (rank ? kedge_skip(k, "not now") : kedge_checkpoint(k, 2, KEDGE_PIN)) < 0)
    return puts(kedge_error(k)), 1;
  while (access("go-on", F_OK)) usleep(5000);
  if (kedge_checkpoint(k, 3, KEDGE_REQUIRED) < 0 || kedge_wait(k, KEDGE_SAVED, 60, NULL) < 0) return puts(kedge_error(k)), 1;
  return kedge_close(k) < 0;
}
