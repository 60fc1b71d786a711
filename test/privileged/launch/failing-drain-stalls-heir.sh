#!/bin/bash
# A job is handed over, and its store takes the lease and the log, but no checkpoint. That shows while the new model is still setting up.
# Wrong: the heir ends its launch, and starts none for as long as the drain fails. The old nodes do not take the job back either.
# Right (promise 16): the job resumes. With CONTROL=1 the store takes checkpoints.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() {
  exec kedge run --store "$S" --hosts "$1" --shell ssh --take-over --stop-wait 1s \
    --agent "--topology $T/racks.txt --restore-wait 5s $(control || echo --drain-rate 1B/s)" -- "${@:2}"
}
job a1,b1 ./rank 3 touchsaved awaitnever >old 2>&1 &
await test -e saved
job a2,b2 sh -c 'touch setting-up; until [ -e set-up ]; do sleep 0.1; done; exec ./rank touchresumed awaitnever' >new 2>&1 &
await test -e setting-up
if ! control; then
  await holds status "'could not write' in j['store_error']"
  within 10 grep -q 'may take the job back' new
fi
touch set-up
within 60 test -e resumed; resumed=$?
cat old new
[ $resumed = 0 ] || wrong "the job has not resumed in either allocation"
right "it has resumed"
