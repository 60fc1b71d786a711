/* One rank with 2 MB of doubles, which gain a NaN at step 30. It ends once that is saved. */
#include <kedge.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

static double u[1 << 18];

int main(void) {
    kedge_t *k;
    int64_t shape[] = {1 << 18};
    if (kedge_open(&k, NULL) || kedge_protect_array(k, "u", u, "f8", 1, shape, KEDGE_ORDER_C) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    for (int step = 10; step <= 40; step += 10) {
        for (int i = 0; i < 1 << 18; i++) u[i] = step >= 30 && i < step ? NAN : drand48();
        if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
    }
    return kedge_close(k) < 0;
}
