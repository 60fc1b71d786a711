/* A model of 64 cells in blocks with a halo of 2, whose outer halo holds the walls' values. usage: grid STEP...
 * With $OUT, rank 0 appends each step to that protected output. With $NAN_FROM, cell 0 is NaN from that step on. */
#include <kedge.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

#include "../../lib/programs/output_path.h"

#define CHECK(call) do { int e = (call); if (e < 0) return printf("rank %d: %s: %d %s\n", rank, #call, e, kedge_error(k)), kedge_close(k), 1; } while (0)

int main(int argc, char **argv) {
    kedge_t *k;
    kedge_info_t from = {0};
    int rank = atoi(getenv("KEDGE_RANK")), size = atoi(getenv("KEDGE_SIZE"));
    int64_t global = 64, n = global / size, offset = n * rank, halo = 2, shape = n + 2 * halo, one = 1, step = 0;
    double u[68] = {0};
    const char *out = rank ? NULL : getenv("OUT");
    CHECK(kedge_open(&k, NULL));
    CHECK(kedge_protect_block(k, "u", u, "f8", 1, &shape, 'C', &(kedge_block_t){.global_shape = &global, .offset = &offset, .halo = &halo}));
    CHECK(kedge_protect_same(k, "step", &step, "i8", 1, &one, 'C'));
    char path[4096];
    if (out) CHECK(kedge_output_path(k, out, path, sizeof path));
    CHECK(kedge_restore(k, &from));
    int bad = 0;
    for (int i = 0; from.id && i < shape; i++) bad += !isnan(u[i]) && u[i] != step * 1000 + offset + i;
    printf("rank %d: restored step %ld, %d wrong cells\n", rank, (long)step, bad);
    for (int a = 1; a < argc; a++) {
        step = atol(argv[a]);
        for (int i = 0; i < shape; i++) u[i] = step * 1000 + offset + i;
        if (!rank && getenv("NAN_FROM") && step >= atol(getenv("NAN_FROM"))) u[2] = NAN;
        if (out) {
            FILE *f = fopen(path, "a");
            fprintf(f, "%ld\n", (long)step);
            fclose(f);
        }
        CHECK(kedge_checkpoint(k, step, KEDGE_REQUIRED));
        CHECK(kedge_wait(k, KEDGE_DURABLE, 60, NULL));
    }
    return kedge_close(k) < 0;
}
