# For a watched job whose script, model.sh, brings the set spin-up/r.LABEL in during its first launch.
need run

# A model calls this with the step of each set that it has written, so that a rehearsal's kills come at known places.
cat >await-last <<'M'
[ $(($1 - 20)) -le "$KEDGE_RESTORED_STEP" ] || [ ! -e r.$(($1 - 20)) ] || exec "$AWAIT_STEP" $(($1 - 20))
M
export AWAIT_STEP=$ROOT/test/e2e/watch/await_step.py

rehearse() { timeout -k 10 240 "$K" rehearse --dir "$T" --watch 'r.{step}' --check 'test -s "$1"' "$@" -- bash -e model.sh >../log 2>&1; status=$?; cat ../log; }

# late_input_is_exposed FLAG...: the job must be refused until it declares its start, and a rehearsal must find that `none` is false.
late_input_is_exposed() {
  run --watch 'r.{step}' "$@" -- bash -e model.sh >../log 2>&1; status=$?; cat ../log
  [ $status = 70 ] && grep -q -- '--start-from none --check' ../log && ! compgen -G 'r.*' || wrong "status $status with no --start-from"
  rehearse --start-from none "$@"
  [ $status = 20 ] && grep -q 'after a kill before its first save.*--start-from' ../log || wrong "the rehearsal of a false start gave $status"
}

# early_input_is_exact LABEL FLAG...: the corrected job.
early_input_is_exact() {
  mv "spin-up/r.$1" .
  rehearse --start-from "$@"
  [ $status = 0 ] && grep -q 'before the first save agrees' ../log || wrong "the rehearsal of the corrected job gave $status"
}
