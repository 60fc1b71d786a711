#!/bin/bash
# A job pins step 1, skips step 2 and calls for step 3 while its partners are slow. Steps 1 and 3 are saved. It saves 20 more, and the operator
# unpins step 1. Then the rank's agent is restarted.
# Wrong: the rank never saw saved_seq at the pin, so it tells the new agent of it (0d5fb630). run.outcome takes any call older than the leader's
#   last 16 for skipped. A missed pin is listed, and `kedge drain --wait` says so, though the pin was saved and durable.
# Right (promise 13): only a skipped pin is listed. CONTROL=1 leaves the agent alone.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent b r2 A; up 1; agent c r3 A; agent a r1 A; up 3
cat >"$T/job.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <unistd.h>
#define AWAIT(i) while (access(argv[i], F_OK)) usleep(5000)
#define SAVE(s, to) if (kedge_checkpoint(k, s, KEDGE_REQUIRED) || kedge_wait(k, to, 60, NULL)) return puts(kedge_error(k)), 1
int main(int argc, char **argv) {
    kedge_t *k; long x = 0;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, 8) || kedge_restore(k, NULL) < 0) return 1;
    SAVE(0, KEDGE_DURABLE); puts("ready"); AWAIT(4);
    if (kedge_checkpoint(k, 1, KEDGE_PIN) < 0) return 1;
    puts("pinned"); AWAIT(1);
    kedge_skip(k, "busy");
    if (kedge_checkpoint(k, 3, KEDGE_REQUIRED)) return 1;
    puts("called"); AWAIT(2);
    for (int s = 4; s < 24; s++) SAVE(s, KEDGE_DURABLE);
    puts("went on"); AWAIT(3);
    SAVE(24, KEDGE_DURABLE);
    return kedge_close(k);
}
C
build $T/job.c rank
launch out a "$T/1" "$T/2" "$T/3" "$T/0"
heard() { within 120 grep -qs "$1" "$T/out" || no_setup "$(cat "$T/out")"; }
heard ready; touch "$T/0"; heard pinned; kill -STOP "${pid[b]}" "${pid[c]}"; touch "$T/1"; heard called; kill -CONT "${pid[b]}" "${pid[c]}"
within 120 holds list "any(c['step'] == 3 for c in j) and any(c['step'] == 1 and c['pinned'] and c['state'] == 'durable' for c in j)" || no_setup "the pin was not saved"
touch "$T/2"; heard "went on"
op unpin "$(ask list "[c['id'] for c in j if c['step'] == 1][0]")" || no_setup unpin
[ -n "$CONTROL" ] || { stop a; agent a r1 A; up 3; }
touch "$T/3"; ended || no_setup "$(cat "$T/out")"
op drain --wait
holds status "not j.get('missed_pins')" || wrong "the pin of step 1 was saved, and is listed as missed"
