/* A job for resume-at-scale.sh. It saves as soon as it has restored, and again whenever the file `save` appears.
 * Rank 0 adds the time of each save to the file `saved`. The ranks meet in shared memory. */
#include <fcntl.h>
#include <kedge.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WORDS = 2048 };
static struct {
    atomic_int arrived, turn;
} *team;
static int rank, size;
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

static int64_t word(int64_t step, int i) { return (step * size + rank) * WORDS + i; }

static void note_save(void) {
    kedge_info_t saved;
    struct timespec now;
    must(kedge_wait(kedge, KEDGE_SAVED, 120, &saved));
    clock_gettime(CLOCK_REALTIME, &now);
    FILE *out = fopen("saved", "a");
    if (!out || fprintf(out, "%.3f\n", now.tv_sec + now.tv_nsec / 1e9) < 0 || fclose(out)) exit(1);
}

int main(void) {
    static int64_t state[WORDS];
    rank = atoi(getenv("KEDGE_RANK"));
    size = atoi(getenv("KEDGE_SIZE"));
    int fd = open(getenv("KEDGE_RUN"), O_RDWR | O_CREAT, 0600);
    if (fd < 0 || ftruncate(fd, sizeof *team)) return 1;
    team = mmap(NULL, sizeof *team, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    meet();
    kedge_info_t at = {0};
    must(kedge_open(&kedge, NULL));
    must(kedge_protect(kedge, "state", state, sizeof state));
    if (must(kedge_restore(kedge, &at)) == KEDGE_OK)
        for (int i = 0; i < WORDS; i++)
            if (state[i] != word(at.step, i)) return close(creat("differs", 0600)), 1;
    for (int64_t step = at.step + 1;; step++) {
        meet();
        for (int i = 0; i < WORDS; i++) state[i] = word(step, i);
        must(kedge_checkpoint(kedge, step, KEDGE_REQUIRED));
        if (rank > 0) continue;
        note_save();
        while (unlink("save")) usleep(2000);
    }
}
