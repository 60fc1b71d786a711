#!/bin/bash
# Plants each bug in a scratch copy of one file. A unit test must then fail, which it does every time.
# CAMPAIGNS=1 shows that the campaigns can fail too. It takes minutes, and the agents' races let a short one miss its bug now and then.
#
#   [CAMPAIGNS=1] internal/lab/hours/plant.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
wanted=" $* " missed=0

# plant BUG FILE SED-SCRIPT CAMPAIGN PACKAGE TEST
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  sed "$3" "internal/$2" >"$scratch/planted.go"
  if cmp -s "internal/$2" "$scratch/planted.go"; then
    echo "$1 no longer applies to $2; update its line in $0" >&2
    exit 2
  fi
  if [[ -n ${CAMPAIGNS:-} ]]; then
    go test ./internal/lab/hours -run "Hours/^$4$" -planted "$PWD/internal/$2=$scratch/planted.go" -args -- -first
  else
    echo "{\"Replace\": {\"internal/$2\": \"$scratch/planted.go\"}}" >"$scratch/overlay.json"
    go test -overlay "$scratch/overlay.json" "./internal/$5" -run "^$6$"
  fi >"$scratch/out" 2>&1 || true
  if found=$(grep -a -m1 -oE "[0-9hms]+ WRONG: .*|FAIL: $6" "$scratch/out"); then echo "caught $1: ${found:0:200}"; else echo "MISSED $1" && missed=1; fi
}

plant lead-forgets-pins launch/supervisor/lead.go 's/forPins := time.Duration(s.pins)/forPins := 0/' CampaignWithChecks \
  launch/supervisor TestTheDeadlineLeavesTimeForThePins
plant reading-ahead-is-silence control/coordinator/restores/progress.go 's/coming += task.Done()/coming += 0/' CampaignWithKeepers \
  control/coordinator TestReadingAheadIsProgressOfTheRestoreThatWaitsForIt
plant slow-read-is-a-stall node/tasks/task.go 's/BytesDone += t.read.Arriving()/BytesDone += 0/' CampaignWithChecks \
  node/tasks TestAReadMovesWithinAChunkButItsRetriesDoNotForEver
exit "$missed"
