#!/bin/bash
# shellcheck disable=SC2154 # lib.sh sets variables
# Under 0.3.0, a VeloC program numbers one name by the step and two by their calls. The newest durable checkpoint is of the first name. It saves
# four more rounds ahead of a slow store, and the agents are stopped and upgraded. There is no backup, reset, rollback or KEDGE_REPLACE.
# Wrong: the saved checkpoints have a lower "step" than the durable one, so they are taken for another log's, and the job resumes four rounds back.
# Right (promises 1 and 4, and CHANGELOG: disks of earlier releases open unchanged): it resumes from round 5. OLD is where 0.3.0 is installed.
# CONTROL=1: all names have the step for their version.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
old=${OLD:-/var/tmp/kedge-20ecaeb}; [ -x "$old/bin/kedge" ] || nope "no release 0.3.0"
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$d" "$d" >"$d/cfg"
# under PREFIX ALLOCATION ROUNDS FLAG...
under() {
    k=$1/bin/kedge
    mpicc -o "$d/model" "$here/../review/own-counters.c" -I"$1/include" -L"$1/lib" -lveloc-client -Wl,-rpath,"$1/lib" || nope "mpicc"
    for n in 0 1; do agent "n$n" "r$n" "$2" --nodes 2 --restore-wait 3s "${@:4}"; done; up 2
    KEDGE_STORE=$store KEDGE_RUN=$2 KEDGE_SOCKET=$d/n0.sock timeout 60 "$d/model" "$d/cfg" "$3" >"$d/$2" 2>&1 || nope "run $2: $(cat "$d/$2")"
}
OCEAN_LAST=1 under "$old" A 1; op drain --wait >/dev/null || nope "the drain"; stop n0 n1
under "$old" B 5 --drain-rate 10KB/s; op list; stop n0 n1
under "$p" C 0; cat "$d/B" "$d/C"; op list
grep -q "started at round 5" "$d/C"
