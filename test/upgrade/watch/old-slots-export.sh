#!/bin/bash
# OLD is release 0.4. It saves one job with {slot}, one with two fixed names and one with a pointer, on two nodes that take a slice of each file.
# Right: the new release exports each whole. The slots 0 and 1 are not taken for steps, and that job goes on from its renamed files in a new store.
# CONTROL=1 has the old release export.
. "$(dirname "$0")/../../lib/lib.sh" local
new=$K exporter=$K; ! control || exporter=$OLD/bin/kedge
declare -A flags=([slots]='--watch r.{slot}' [names]='--watch ocean --watch ice' [pointer]='--watch r.{step} --watch latest')
declare -A writes=([slots]='put r.$((s % 2))' [names]='put ocean; put ice' [pointer]='put r.$s; echo r.$s >latest')
declare -A files=([slots]=r.1 [names]='ocean ice' [pointer]='r.3 latest')
for form in pointer names slots; do
  mkdir "$T/$form"; cd "$T/$form"
  [ ! -e "$T/k" ] || { cluster down; rm -rf "$T/k"; }
  K=${OLD:?}/bin/kedge; cluster up --nodes 2 --racks 2 --plain-store
  timeout 100 "$K" run --dir "$T/k" --launcher --ranks 2 ${flags[$form]} -- \
    sh -c 'put() { seq ${s}00000 ${s}99999 >new; mv new $1; }; for s in 1 2 3; do '"${writes[$form]}"'; sleep 0.5; done' </dev/null || no_setup "the old release failed"
  cluster down; K=$new; cluster up --nodes 2 --racks 2 --plain-store
  "$exporter" export --store "$T/k/store" out || wrong "the $form job cannot be exported"
  for file in ${files[$form]}; do cmp $file out/rank*/files/$file || wrong "the export of the $form job lacks some of $file"; done
done
timeout 100 "$K" run --dir "$T/k" --launcher --ranks 2 --watch 'r.{step}' -- true >log 2>&1 </dev/null
[ $? = 70 ] && grep 'kedge export' log || wrong "a slot was taken for a step"
mkdir next; cp out/rank*/files/r.1 next/r.3; cd next; new_store "$T/next"
KEDGE_SOCKET=$T/own.sock timeout 100 "$K" run --store "$T/next" --agent "--dir $T/disk" --watch 'r.{step}' --start-from 3 -- \
  sh -c 'cp r.$KEDGE_RESTORED_STEP r.$((KEDGE_RESTORED_STEP + 1))' </dev/null && cmp r.4 ../r.1 && right "each export is whole, and the job went on"
wrong "the job did not go on from its renamed files"
