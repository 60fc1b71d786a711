#!/bin/bash
# Under 0.3.0, a VeloC program numbers one name by the step and two by their calls. The newest durable checkpoint is of the first name. It saves
# four more rounds ahead of a slow store, and the agents are stopped and upgraded. There is no backup, reset, rollback or KEDGE_REPLACE.
# Wrong: the saved checkpoints have a lower "step" than the durable one, so they are taken for another log's, and the job resumes four rounds back.
# Right (promises 1 and 4, and CHANGELOG: disks of earlier releases open unchanged): it resumes from round 5. OLD is release 0.3.0.
# CONTROL=1: all names have the step for their version.
. "$(dirname "$0")/../../lib/lib.sh" agents
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >"$T/cfg"
# under PREFIX ALLOCATION ROUNDS FLAG...
under() {
    K=$1/bin/kedge
    P=$1 build own-counters.c
    for n in 0 1; do agent "n$n" "r$n" "$2" --nodes 2 --restore-wait 3s "${@:4}"; done; up 2
    KEDGE_STORE=$S KEDGE_RUN=$2 KEDGE_SOCKET=$T/n0.sock timeout 110 "$T/model" "$T/cfg" "$3" >"$T/$2" 2>&1 || no_setup "run $2: $(cat "$T/$2")"
}
OCEAN_LAST=1 under "$OLD" A 1; op drain --wait >/dev/null || no_setup "the drain"; stop n0 n1
under "$OLD" B 5 --drain-rate 10KB/s; op list; stop n0 n1
under "$P" C 0; cat "$T/B" "$T/C"; op list
grep -q "started at round 5" "$T/C"
