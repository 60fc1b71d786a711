/* A square of N cells a side. With a second word it is saved with a block for each row, and otherwise restored with one for each column. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(int count, char **words) {
    int64_t n = atoi(words[1]), rank = atoi(getenv("KEDGE_RANK")), size = atoi(getenv("KEDGE_SIZE"));
    int64_t first = n * rank / size, end = n * (rank + 1) / size, rows = count > 2, wrong = 0;
    double *u = calloc((end - first) * n, sizeof *u);
    kedge_t *k;
    int code = kedge_open(&k, NULL);
    for (int64_t t = first; !code && t < end; t++) {
        char name[32];
        int64_t global[] = {n, n}, offset[] = {rows ? t : 0, rows ? 0 : t}, shape[] = {rows ? 1 : n, rows ? n : 1};
        sprintf(name, "%s%d", rows ? "row" : "column", (int)t);
        code = kedge_protect_block(k, name, u + (t - first) * n, "f8", 2, shape, KEDGE_ORDER_C, &(kedge_block_t){global, offset, NULL, NULL, "u"});
    }
    if (!code) code = kedge_restore(k, NULL);
    for (int64_t i = first * n; i < end * n; i++)
        if (rows) u[i - first * n] = i;
        else wrong += u[i - first * n] != i % n * n + i / n;
    if (code == KEDGE_NONE && rows && !(code = kedge_checkpoint(k, 1, KEDGE_REQUIRED))) code = kedge_wait(k, KEDGE_DURABLE, 100, NULL);
    printf("result %d, %ld wrong cells %s\n", code, (long)wrong, code ? kedge_error(k) : "");
    kedge_close(k);
    return code || wrong;
}
