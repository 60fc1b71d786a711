#!/bin/bash
# Shows that the campaigns can fail. Each bug is planted in a scratch copy of one file, and a short campaign must then find something wrong.
#
#   internal/lab/hours/plant.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
wanted=" $* " missed=0

# plant BUG FILE SED-SCRIPT CAMPAIGN
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  sed "$3" "internal/$2" >"$scratch/planted.go"
  if cmp -s "internal/$2" "$scratch/planted.go"; then
    echo "$1 no longer applies to $2; update its line in $0" >&2
    exit 2
  fi
  go test ./internal/lab/hours -run "Hours/^$4$" -planted "$PWD/internal/$2=$scratch/planted.go" -args -- -first >"$scratch/out" 2>&1 || true
  if found=$(grep -a -m1 -oE '[0-9hms]+ WRONG: .*' "$scratch/out"); then echo "caught $1: ${found:0:200}"; else echo "MISSED $1" && missed=1; fi
}

plant lead-forgets-pins launch/supervisor/lead.go 's/forPins := time.Duration(s.pins)/forPins := 0/' CampaignWithChecks
plant reading-ahead-is-silence control/coordinator/restores/progress.go 's/coming += task.Done()/coming += 0/' CampaignWithKeepers
plant slow-read-is-a-stall node/tasks/task.go 's/BytesDone += t.read.Arriving()/BytesDone += 0/' CampaignWithChecks
exit "$missed"
