/* A rank with one typed array. It restores, and saves each argument as a step. pN is a pin, and from nN on the array is all NaNs. */
#include <kedge.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    static double u[1000];
    int64_t shape[] = {1000};
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect_array(k, "u", u, "f8", 1, shape, KEDGE_ORDER_C) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    for (int i = 1; i < argc; i++) {
        char letter = *argv[i];
        for (int cell = 0; cell < 1000; cell++) u[cell] += letter == 'n' ? NAN : 1;
        if (kedge_checkpoint(k, atol(argv[i] + (letter > '9')), letter == 'p' ? KEDGE_PIN : KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 100, NULL))
            return puts(kedge_error(k)), 1;
    }
    return kedge_close(k) < 0;
}
