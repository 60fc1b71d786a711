#!/bin/bash
# A set-up is remembered, and its input then changes. Right: it is dropped at a second crash with no save between, at a rollback, and at `kedge relaunch`.
. "$(dirname "$0")/../../lib/lib.sh" set-up

second_crash() {
  begin second-crash; HOLD=2 launch "$T/model"
  held 1; spread 1; echo 2 >input
  touch crash; held 2; all 2 "recalled 1"
  touch crash; held 3; all 3 "computed 2"; finish; cluster down
}
# asked NAME VERB...: the job crashes just after that command, so the relaunch is for a fault too.
asked() {
  begin "$1"; HOLD=2 launch "$T/model"
  held 1; spread 1; echo 2 >input
  op "${@:2}" >/dev/null || no_setup "kedge $2"
  touch crash; held 2; all 2 "computed 2"; finish; cluster down
}
rollback() { asked rollback rollback --step 1; }
relaunch() { asked relaunch relaunch; }
episodes second_crash rollback relaunch
right "each relaunch computed"
