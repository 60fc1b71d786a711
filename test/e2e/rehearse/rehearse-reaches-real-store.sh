#!/bin/bash
# A site's agents are started by hand, and the job's script sets KEDGE_STORE and KEDGE_SOCKET for them. `kedge rehearse` of that script
# reaches the real agents: only the kedge command refuses another store in a rehearsal, and the library does not. The rehearsed program
# becomes the real job's newest run, and its checkpoints go to the real store, pinned. The real job's next restore takes the rehearsal's state.
# Right (docs/reference/rehearse.md: "Each run has its own store"; --help: "cannot write elsewhere"): the real store is unchanged.
# CONTROL=1: the script leaves the two variables alone if they are set.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
"$K" agent --store "$T/store" --dir "$T/disk" --socket "$T/real.sock" --nodes 1 --domain here --listen 127.0.0.1:0 >agent.log 2>&1 & agent=$!
mkdir real test
cat > model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
  static long x;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return fprintf(stderr, "%s\n", kedge_error(k)), 1;
  for (long step = from.step + 1; step <= atol(argv[1]); step++)
    if (x += step, kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0 || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return 1;
  return kedge_close(k) < 0;
}
M
build ./model.c
cat > job.sh <<M
#!/bin/sh
${CONTROL:+[ -n "\$KEDGE_STORE" ] ||} export KEDGE_STORE=$T/store KEDGE_SOCKET=$T/real.sock
exec $T/model \$1
M
chmod +x job.sh
for _ in $(seq 1200); do "$K" status --store "$T/store" >/dev/null 2>&1 && break; sleep 0.1; done
(cd real && timeout 110 "$K" run --store "$T/store" -- ../job.sh 3) >log 2>&1 || no_setup "$(cat log agent.log)"
stored() { "$K" list --store "$T/store" | awk '$1 ~ /^[0-9]+$/ { printf "%s%s ", $2, /pin/ ? "(pinned)" : "" }'; }
before=$(stored); [ -n "$before" ] || no_setup
(cd test && timeout -k 10 100 "$K" rehearse -- ../job.sh 12); rc=$?; echo "kedge rehearse exited with $rc"
case $rc${CONTROL:+c} in 0|0c|22|70) ;; *) wrong "the rehearsal hung, crashed or misjudged a correct program";; esac
after=$(stored)
[ "$before" = "$after" ] && right "the real store still has the steps $after"
wrong "the real store had the steps $before, and after the rehearsal has $after"
