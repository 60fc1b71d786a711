#!/bin/bash
# An SCR launch freezes in SCR_Finalize, while it copies its last checkpoint to its own paths. A second launch replaces it, goes on
# and finishes. Then the first thaws. Right (promise 9): the own paths keep the second launch's files. CONTROL=1 thaws it before the second starts.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
cat >"$T/freeze.c" <<'END'
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Stands still at the first directory that it makes for staging, until the file "thaw" is there. */
int mkdir(const char *path, mode_t mode) {
  if (strstr(path, ".kedge-new"))
    for (fclose(fopen("frozen", "w")); access("thaw", F_OK);) usleep(10000);
  return syscall(SYS_mkdir, path, mode);
}
END
cc -shared -fPIC -o "$T/freeze.so" "$T/freeze.c" || no_setup "cannot build freeze.c"
export SCR_CACHE_BYPASS=0
ranks 2 env LD_PRELOAD="$T/freeze.so" "$T/model" restart state checkpoint old state >"$T/first" 2>&1 &
await test -e frozen
control && { touch thaw; wait; }
scr restart state checkpoint new state
status=$?
touch thaw; wait; cat "$T/first"
[ $status = 0 ] || no_setup "the second launch failed"
[ "$(cat state.0 state.1)" = newnew ] || wrong "after the job has finished, its files hold '$(cat state.0)' and '$(cat state.1)'"
must restart state
[ "$(got)" = "new new" ] || wrong "a restart read $(got)"
right "the files of the second launch stay"
