/* A square that the ranks share by rows (0) or by columns (1). It saves if there is no checkpoint, and otherwise checks each cell. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

enum { SIDE = 240 };

int main(int count, char **words) {
    static double u[SIDE * SIDE];
    int along = atoi(words[count - 1]);
    int64_t global[] = {SIDE, SIDE}, shape[] = {SIDE, SIDE}, offset[] = {0, 0}, halo[] = {0, 0};
    shape[along] /= atoi(getenv("KEDGE_SIZE")), offset[along] = shape[along] * atoi(getenv("KEDGE_RANK"));
    kedge_t *k;
    int code = kedge_open(&k, NULL), wrong = 0;
    if (!code) code = kedge_protect_block(k, "u", u, "f8", 2, shape, KEDGE_ORDER_C, &(kedge_block_t){global, offset, halo, NULL, "u"});
    if (!code) code = kedge_restore(k, NULL);
    for (int64_t i = 0; i < shape[0] * shape[1]; i++) {
        double cell = 1.0 / (1 + (offset[0] + i / shape[1]) * SIDE + offset[1] + i % shape[1]);
        wrong += !code && u[i] != cell;
        u[i] = cell;
    }
    if (code == KEDGE_NONE && !(code = kedge_checkpoint(k, 1, KEDGE_REQUIRED))) code = kedge_wait(k, KEDGE_SAVED, 100, NULL);
    printf("result %d, with %d wrong cells: %s\n", code, wrong, code ? kedge_error(k) : "");
    kedge_close(k);
    return code || wrong;
}
