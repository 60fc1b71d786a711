#!/bin/bash
# The code of a set-up changes before a crash: a module that Python imports inside it, a library that it opens, and the initial value
# of a variable in a program that has no build ID, as those of a stock GCC have none.
# Wrong: the relaunch recalls what the old code made. Right: it has the new code's result.
. "$(dirname "$0")/../../lib/lib.sh" run
export KEDGE_INPUT=one
cat >"$T/model.c" <<'C'
#include <dlfcn.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
long factor = FACTOR;
int main(int argc, char **argv) {
  kedge_t *k;
  long weight, state = 0;
  int code;
  if (kedge_open(&k, NULL)) return 1;
  while (kedge_setting_up(k, "mesh", 0, &code)) {
    if (!kedge_is_loading(k)) weight = argc > 1 ? *(long *)dlsym(dlopen(argv[1], RTLD_NOW), "factor") : factor;
    kedge_fields(k, &(kedge_field_t){"weight", &weight, "i8", .order = KEDGE_ORDER_C}, 1);
  }
  printf("launch %s has %ld\n", getenv("KEDGE_LAUNCH"), weight), fflush(stdout);
  if (code || kedge_protect(k, "state", &state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k));
  if (kedge_checkpoint(k, ++state, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL) || state == 1) return 3;
  return kedge_close(k);
}
C
cat >model.py <<'PY'
import os, kedge
def compute():
    import mesh
    return {"weight": mesh.factor}
k = kedge.Client("job")
print("launch", os.environ["KEDGE_LAUNCH"], "has", k.set_up("mesh", compute)["weight"], flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(int(os.environ["KEDGE_LAUNCH"]), {"state": 0}, required=True)
k.wait()
if os.environ["KEDGE_LAUNCH"] == "1": os._exit(3)
k.close()
PY
for n in 1 2; do
  build "$T/model.c" model$n -DFACTOR=$n -Wl,--build-id=none -ldl
  echo "long factor = $n;" | cc -shared -fPIC -x c -o "$T/grid$n.so" - || no_setup "no library"
done
stale=()
# episode NAME SCRIPT
episode() {
  new_store "$T/$1"
  run --store "$T/$1" --ranks 1 -- sh -ec "$2" >log 2>&1 && grep -q '^launch 1 has 1$' log || no_setup "$1: $(cat log)"
  grep -q '^launch 2 has 2$' log || stale+=("$1")
}
episode variable 'cp $T/model$KEDGE_LAUNCH model; exec ./model'
episode library 'cp $T/grid$KEDGE_LAUNCH.so grid.so; exec $T/model1 ./grid.so'
episode module 'echo "factor = $KEDGE_LAUNCH" >mesh.py; exec python3 model.py'
((${#stale[@]} == 0)) || wrong "the old code's set-up was recalled after a change of: ${stale[*]}"
right "each relaunch had the new code's set-up"
