/* One rank with 4 MB of noise. It checkpoints every half second, and stops with a last checkpoint when Kedge advises that. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 19];

int main(void) {
    kedge_t *k;
    kedge_info_t from = {0};
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
    for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW); usleep(500000)) {
        for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
        if (kedge_advise(k, &advice) || kedge_checkpoint(k, ++from.step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    }
    return kedge_close(k) < 0;
}
