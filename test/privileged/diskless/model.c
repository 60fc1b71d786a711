/* A rank with MIB of state, which checks every byte of its restore, and then obeys the lines that come in a file:
 *
 *   call N, pin N   checkpoint step N, and wait until it is saved or skipped
 *   hasty N         checkpoint step N, and go on
 *   bits N          from now on, so many of each 64 bits are noise; the default, 32, packs to half
 *   first-bits N    the same, for the two ranks of the first node
 *   grow N          take N hundredths of the state more, a MiB at a time
 *   durable N       wait until the last checkpoint is durable
 *
 * It prints a line for each: the verb, N, and "ok" or the error.
 * SAMPLE names a file of big-endian doubles. The state then repeats those, with their last byte changed. */
#include <endian.h>
#include <fcntl.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mman.h>
#include <unistd.h>

static const uint64_t *sample;
static size_t sample_words;

static uint64_t word(uint64_t seed, uint64_t mask, size_t i) {
    if (i == 0) return mask;
    if (!sample && mask != UINT64_MAX && (i >> 10) % 24 == 0) return 0; /* makes up for the codec's bitmaps */
    uint64_t x = seed * 0x9e3779b97f4a7c15u + i;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u, x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    if (!sample) return (x ^ x >> 31) & mask;
    x = be64toh(sample[i % sample_words]);
    return x << 1 == 0 ? x : x ^ seed % 251; /* land is a zero of either sign */
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (getenv("SAMPLE")) {
        int file = open(getenv("SAMPLE"), O_RDONLY);
        sample_words = (size_t)lseek(file, 0, SEEK_END) / 8;
        if ((sample = mmap(NULL, sample_words * 8, PROT_READ, MAP_PRIVATE, file, 0)) == MAP_FAILED) return puts("restore 0 cannot read SAMPLE"), 1;
    }
    size_t length = (size_t)atol(argv[1]) << 17;
    uint64_t *state = malloc(length * 8), rank = (uint64_t)atol(getenv("KEDGE_RANK")) << 32;
    memset(state, 1, length * 8);
    kedge_t *k;
    kedge_info_t from = {0};
    int rc = kedge_open(&k, NULL);
    if (!rc) rc = kedge_protect(k, "state", state, length * 8);
    if (!rc) rc = kedge_restore(k, &from);
    if (rc < 0) return printf("restore 0 %s\n", kedge_error(k)), 1;
    for (size_t i = 0; rc == KEDGE_OK && i < length; i++)
        if (state[i] != word(rank + from.step, state[0], i) || !state[0])
            return printf("restore %lld has %llx for %llx in word %zu of %zu\n", (long long)from.step, (long long)state[i], (long long)word(rank + from.step, state[0], i), i, length), 1;
    printf("restore %lld ok\n", (long long)from.step);

    FILE *orders = fopen(argv[2], "r");
    uint64_t mask = UINT32_MAX;
    for (char verb[16];;) {
        long step;
        while (fscanf(orders, "%15s %ld", verb, &step) != 2) clearerr(orders), usleep(5000);
        if (!strcmp(verb, "durable")) {
            rc = kedge_wait(k, KEDGE_DURABLE, 200, NULL);
        } else if (!strcmp(verb, "grow")) {
            rc = 0;
            for (long mib = atol(argv[1]) * step / 100; mib > 0; mib--, usleep(50000))
                if (mmap(NULL, 1 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) == MAP_FAILED) return 1;
        } else if (strstr(verb, "bits")) {
            if (!strcmp(verb, "bits") || rank >> 32 < 2) mask = UINT64_MAX >> (64 - step);
            rc = 0;
        } else {
            for (size_t i = 0; i < length; i++) state[i] = word(rank + step, mask, i);
            rc = kedge_checkpoint(k, step, strcmp(verb, "pin") ? 0 : KEDGE_PIN);
            if (rc == KEDGE_UNRECORDED) rc = 0;
            if (!rc && strcmp(verb, "hasty")) rc = kedge_wait(k, KEDGE_SAVED, 200, NULL);
            if (rc == KEDGE_UNRECORDED) rc = 0;
        }
        printf("%s %ld %s\n", verb, step, rc ? kedge_error(k) : "ok");
    }
}
