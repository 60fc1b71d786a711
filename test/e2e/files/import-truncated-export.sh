#!/bin/bash
# An export is copied to another site, and the copy is cut short: checkpoint.json, which comes first by name, arrived, and one file is half there.
# Wrong: `kedge import` commits it as a durable checkpoint, though checkpoint.json gives the true number of bytes. The restore returns the damaged files with no error.
# Right (promise 3): refuse an export that does not have the bytes that its checkpoint.json names.
# CONTROL=1 imports the whole export.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir restart; for f in ice ocean tracers; do head -c 1000000 /dev/urandom > restart/$f; done
run -- "$K" files save restart >../log 2>&1 && "$K" export --store "$T/store" out >/dev/null || no_setup "$(cat ../log)"
cat out/checkpoint.json
cp -a out whole
[ -n "$CONTROL" ] || truncate -s 500000 out/rank0/files/ocean
mv "$T/store" "$T/first-store"; new_store
run --max-failures 1 -- "$K" import out >../log 2>&1; rc=$?; cat ../log
if [ $rc != 0 ]; then
  [ -z "$CONTROL" -a $rc = 70 ] && ! grep -q '^panic' ../log || wrong "the import failed with $rc"
  "$K" list --store "$T/store" 2>/dev/null | grep -E '^ *[0-9]{10}' && wrong "the import failed, but committed a checkpoint"
  echo "the truncated export was refused"; run -- "$K" import whole || wrong "the whole export was refused too"
fi
run -- "$K" files restore back || wrong "the import succeeded, and the restore fails"
ls -l back
diff -r restart back >/dev/null && right "the restored files are whole"
wrong "import and restore exited with 0, and gave $(cat back/* | wc -c) of the 3000000 bytes"
