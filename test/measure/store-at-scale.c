/* A job for store-at-scale.sh. Its first launch saves noise and waits until that is durable. A later one restores it, and checks every byte.
 * Shards have from a half to one and a half times argv[1] KiB, and argv[2] seeds the noise. If argv[3] is not empty, each eight ranks
 * have from 0.06 to 2.75 times that. The ranks meet in shared memory. */
#include <fcntl.h>
#include <kedge.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct {
    atomic_int arrived, turn;
} *team;
static int rank, size;
static uint64_t seed;
static kedge_t *kedge;

static void meet(void) {
    int turn = team->turn;
    if (++team->arrived == size) {
        team->arrived = 0;
        team->turn++;
        syscall(SYS_futex, &team->turn, FUTEX_WAKE, INT_MAX, 0, 0, 0);
    }
    while (team->turn == turn) syscall(SYS_futex, &team->turn, FUTEX_WAIT, turn, 0, 0, 0);
}

static int must(int result) {
    if (result >= 0) return result;
    fprintf(stderr, "rank %d: %s\n", rank, kedge_error(kedge));
    exit(1);
}

/* SplitMix64's mixing, so that the state does not compress. */
static uint64_t word(uint64_t i) {
    uint64_t x = (((uint64_t)rank << 40) + i + seed) * 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    rank = atoi(getenv("KEDGE_RANK"));
    size = atoi(getenv("KEDGE_SIZE"));
    seed = atoll(argv[2]);
    size_t usual = atoll(argv[1]) * 1024 / sizeof(uint64_t), words = usual / 2 + word(-1) % usual;
    static const size_t of_200[] = {12, 25, 50, 100, 170, 250, 450, 550};
    if (*argv[3]) words = usual * of_200[rank % 8] / 200;
    uint64_t *state = calloc(words, sizeof *state);
    int fd = open(getenv("KEDGE_RUN"), O_RDWR | O_CREAT, 0600);
    if (!state || fd < 0 || ftruncate(fd, sizeof *team)) return 1;
    team = mmap(NULL, sizeof *team, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    meet();
    kedge_info_t at = {0};
    must(kedge_open(&kedge, NULL));
    must(kedge_protect(kedge, "state", state, words * sizeof *state));
    if (must(kedge_restore(kedge, &at)) == KEDGE_OK) {
        for (size_t i = 0; i < words; i++)
            if (state[i] != word(i)) return close(creat("differs", 0600)), 1;
        printf("checked %zu\n", words * sizeof *state);
    } else {
        for (size_t i = 0; i < words; i++) state[i] = word(i);
        meet();
        if (!getenv("DISKLESS")) usleep(rank * 10000); /* all nodes share one disk */
        must(kedge_checkpoint(kedge, 1, KEDGE_REQUIRED));
        if (rank == 0) must(kedge_wait(kedge, KEDGE_DURABLE, 600, &at));
    }
    meet();
    return kedge_close(kedge) < 0;
}
