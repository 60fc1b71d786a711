#!/bin/bash
# A job runs a 32-bit tool that changes the mode of a linked input, and of a file of its own. The site allows no namespace.
# Wrong: the rehearsal changes the real file's mode, with no word.
# Right (rehearse.md): the real file is unchanged, and the job's own can be changed.
# With CONTROL=1 the site allows a namespace.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../tool.c <<'C'
static void call(int number, const void *a, int b) { __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b) : "memory"); }
void _start(void) { call(15, "forcing", 0400), call(15, "own", 0400), call(1, 0, 0); }
C
cc -m32 -static -nostdlib -o tool ../tool.c && ./tool || right "this machine runs no 32-bit program"
build means.c job/means
echo input >../forcing; chmod 644 ../forcing; ln -s "$T/forcing" forcing
control || ln -s /bin/false "$T/unshare"
PATH=$T:$PATH timeout -k 10 240 "$K" rehearse -- sh -c 'rm -f own; : >own; ./tool; [ "$(stat -c %a own)" = 400 ] && exec ./means 40 10 mean all'; status=$?
[ "$(stat -c %a ../forcing)" = 644 ] || wrong "the real file's mode has changed"
[ $status = 0 ] || wrong "the rehearsal ended with $status"
right "the real file is unchanged"
