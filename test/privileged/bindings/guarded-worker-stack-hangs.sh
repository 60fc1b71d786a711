#!/bin/bash
# Under copy-on-write, a worker thread runs the save's routine, as in an OpenMP region. Its first field is a large temporary on its own stack.
# Wrong: Kedge guards that memory. The worker's next call runs on those pages, and faults while it holds the lock that serving a fault needs.
# Right (promise 6): the save ends. With CONTROL=1 the main thread runs the routine.
. "$(dirname "$0")/../../lib/lib.sh" local
[ -w /dev/userfaultfd ] || no_setup "no copy-on-write here"
cat >worker.c <<'END'
#include <alloca.h>
#include <kedge.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

static kedge_t *k;
static int64_t depth, bytes = 1 << 20;

/* Each save has the temporary a little further down the stack. */
__attribute__((noinline)) static void name_temporary(void) {
    char *u = memset(alloca(bytes + depth), 1, bytes + depth);
    kedge_fields(k, &(kedge_field_t){.name = "u", .ptr = u, .dimensions = 1, .shape = &bytes}, 1);
}

static void *state(void *unused) {
    name_temporary();
    kedge_fields(k, &(kedge_field_t){.name = "depth", .ptr = &depth, .type = "i8", .order = KEDGE_ORDER_C, .same = 1}, 1);
    return unused;
}

int main(int argc, char **argv) {
    pthread_t worker;
    int code = kedge_open(&k, NULL);
    if (!code) fputs("opened\n", stderr);
    for (; !code && depth < 24 << 10; depth += 2 << 10) {
        while (kedge_saving(k, depth, KEDGE_REQUIRED, &code))
            if (argc > 1 && *argv[1]) state(NULL);
            else pthread_create(&worker, NULL, state, NULL), pthread_join(worker, NULL);
        if (!code) code = kedge_wait(k, KEDGE_SAVED, -1, NULL);
    }
    puts(code ? kedge_error(k) : "saved");
    return kedge_close(k);
}
END
build ./worker.c
cluster up --nodes 2 --racks 2
KEDGE_SNAPSHOT=cow on timeout -s KILL 100 ./model ${CONTROL:+main} >log 2>&1
grep -q '^saved' log && right "every save ended"
grep -q '^opened' log || no_setup "$(cat log)"
wrong "the saves did not end: $(cat log)"
