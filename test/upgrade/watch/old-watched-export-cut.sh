#!/bin/bash
# OLD is release 0.3.0, which exports a watched job's checkpoint. A copy of that export is cut short inside the restart file, and is imported after the upgrade, without --edited.
# Wrong: the import succeeds, and the program is started from the stump.
# Right (data.md: "It refuses an export whose files are not as they were exported ... as after a copy that was cut short"; CHANGELOG): the import or the launch is refused.
# CONTROL=1: the new release makes the export.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model <<'END'
#!/bin/sh
[ "$KEDGE_RESTORED_STEP" = 0 ] || { echo "started from $(wc -c <"r.$KEDGE_RESTORED_STEP") bytes"; exit 0; }
for step in 1 2; do head -c 100000 /dev/urandom >r.$step; sleep 0.5; done
END
chmod +x model; mkdir first second
watched() { (cd "$1" && timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'r.{step}' ${CONTROL:+--start-from none --check 100000} -- ../model 2>&1); }
[ -n "$CONTROL" ] || K=${OLD:?}/bin/kedge
pair_up && watched first >log && op export out && pair_down || no_setup "$(cat log)"
rm -rf k; K=$P/bin/kedge
cp -a out whole; truncate -c -s 4096 out/rank0/files/r.2 && pair_up || no_setup "no cluster"
if ! op import out; then
  op import whole && watched second | grep "started from 100000" || wrong "the whole export is refused too"
  right "the import is refused"
fi
watched second | tee log
! grep -q "started from 4096" log || wrong "the program was started from 4,096 of its restart file's 100,000 bytes"
right "the launch is refused"
