#!/bin/bash
# Wrong: a job that is not started by `kedge run` asks for a pin while its node's agent is being restarted. The call says "a pin was
# missed", the rank reconnects and saves later steps, and Kedge has no word of the pin: status lists none, now or in later allocations.
# Right (promise 13): the call fails with an error, or Kedge remembers the pin.
# CONTROL=1: the pin is skipped as well, but the job has a second node, whose agent hears of it.
. "$(dirname "$0")/../../lib/lib.sh" agents
f=(--attempt-deadline 3s)
agent b r2 A "${f[@]}"; up 1; agent c r3 A "${f[@]}"; agent a r1 A "${f[@]}"; up 3
cat >"$T/job.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    kedge_t *k; long x = 0;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, 8) || kedge_restore(k, NULL) < 0) return 1;
    if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return 1;
    puts("saved 1");
    while (access(argv[1], F_OK)) usleep(5000);
    int code = kedge_checkpoint(k, 2, KEDGE_PIN);
    if (code) printf("pin: %d %s\n", code, kedge_error(k));
    while (access(argv[2], F_OK)) usleep(5000);
    if (kedge_checkpoint(k, 3, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
    return kedge_close(k);
}
C
build $T/job.c rank
launch out "a${CONTROL:+ b}" "$T/down" "$T/back"
within 120 grep -qs "saved 1" "$T/out" || no_setup "no first save"
sleep 1; stop a; touch "$T/down"
within 120 grep -q "a pin was missed" "$T/out" || no_setup "the pin was not skipped"
agent a r1 A "${f[@]}"; up 3; touch "$T/back"
ended || no_setup "the job failed: $(cat "$T/out")"
cat "$T/out"; op list
! control && grep -q "^pin: -" "$T/out" && right "the call failed"
within 60 holds status "j['missed_pins']" && right "the missed pin is remembered"
op status | head -3; wrong "the pin of step 2 was skipped, and Kedge has no word of it"
