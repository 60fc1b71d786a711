/* A square of SIDE tiles a side, each of 4 x 4 cells and a halo of one, which the ranks share evenly. The first launch saves it. A later one
 * restores it, checks every cell, and prints the seconds. Tiles are dealt by rows, or by columns if there is a second argument. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { WIDE = 6, CELLS = WIDE * WIDE };
static int64_t side;
static int by_columns;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static int64_t corner(int64_t tile, int along) { return 4 * (along == by_columns ? tile / side : tile % side); }

static float value(int64_t tile, int cell) { return (corner(tile, 0) + cell / WIDE) * 1021 % 4093 + (corner(tile, 1) + cell % WIDE) / 8192.0; }

int main(int count, char **words) {
    side = atoi(words[1]);
    by_columns = count > 2;
    int64_t rank = atoi(getenv("KEDGE_RANK")), size = atoi(getenv("KEDGE_SIZE")), first = side * side * rank / size, end = side * side * (rank + 1) / size;
    float *u = calloc((end - first) * CELLS, sizeof *u);
    kedge_t *k;
    int code = kedge_open(&k, NULL);
    for (int64_t t = first; !code && t < end; t++) {
        char name[32];
        int64_t global[] = {4 * side, 4 * side}, offset[] = {corner(t, 0), corner(t, 1)}, halo[] = {1, 1}, shape[] = {WIDE, WIDE};
        sprintf(name, "u%d", (int)t);
        code = kedge_protect_block(k, name, u + (t - first) * CELLS, "f4", 2, shape, KEDGE_ORDER_C, &(kedge_block_t){global, offset, halo, NULL, "u"});
    }
    double began = now();
    if (!code) code = kedge_restore(k, NULL);
    if (code == KEDGE_NONE) {
        for (int64_t i = 0; i < (end - first) * CELLS; i++) u[i] = value(first + i / CELLS, i % CELLS);
        if (!(code = kedge_checkpoint(k, 1, KEDGE_REQUIRED))) code = kedge_wait(k, KEDGE_DURABLE, 300, NULL);
    } else if (!code) {
        printf("restored in %.1f\n", now() - began);
        for (int64_t i = 0; i < (end - first) * CELLS; i++)
            if (u[i] != value(first + i / CELLS, i % CELLS)) return puts("a cell differs"), 1;
    }
    if (code) puts(kedge_error(k));
    kedge_close(k);
    return code != 0;
}
