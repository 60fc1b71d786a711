/* A rank that says what the library tells it. It restores the scripted rank's state, and prints any remark.
 * With two arguments it then saves that step and waits until it is durable, makes the file "ready", waits for the
 * file that is named, and prints what kedge_status calls durable. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char state[512 << 10];
    kedge_t *k;
    kedge_info_t at;
    kedge_status_t status;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state)) return 1;
    int rc = kedge_restore(k, &at);
    printf("restore gives %d step %lld remark [%s]\n", rc, (long long)at.step, kedge_error(k));
    if (argc == 3) {
        if (kedge_checkpoint(k, atol(argv[1]), KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 100, &at)) return 1;
        fclose(fopen("ready", "w"));
        while (access(argv[2], F_OK)) usleep(5000);
        for (int tries = 0; tries < 100 && !kedge_status(k, &status) && status.durable.id == at.id; tries++) usleep(100000);
        printf("status calls step %lld durable\n", (long long)status.durable.step);
        printf("wait gives %d\n", kedge_wait(k, KEDGE_DURABLE, 1, NULL));
    }
    return kedge_close(k) < 0;
}
