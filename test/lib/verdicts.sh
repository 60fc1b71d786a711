# Verdicts, and waiting for events. Always loaded.
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
no_setup() { echo "NOT SET UP at line ${BASH_LINENO[-2]}: $*"; exit 2; }
# control: whether the script is to leave its trigger out.
control() { [ -n "${CONTROL:-}" ]; }
# A limit only ends a test that has failed, so it is long. One that gives a verdict stays under the 2 minutes of --attempt-deadline.
# within SECONDS COMMAND...: tries it until it succeeds, and fails once the time is up.
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 0.05; done; }
# await COMMAND...: the same, in silence, for a step of the set-up.
await() { within 120 "$@" >/dev/null 2>&1 || no_setup "waited in vain for: $*"; }
# is_traced PID: whether strace has attached to all of its threads.
is_traced() { ! grep -qs '^TracerPid:.0$' /proc/"$1"/task/*/status; }
# packages NAME...: skips the script if this machine lacks one of these, from .ci/packages. In CI, the runner takes that for a failure.
packages() {
  local lacking
  lacking=$("$ROOT/.ci/missing" "$@")
  [ -n "$lacking" ] || return 0
  echo "SKIPPED: no $lacking"
  exit 77
}
