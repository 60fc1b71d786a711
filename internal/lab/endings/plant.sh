#!/bin/bash
# Shows that the campaigns can fail. Each bug is planted in a scratch copy of one file, and a
# campaign must then end in the words that its line names. Needs root, and a tree that `make` has built.
#
#   internal/lab/endings/plant.sh [BUG...]
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d "${SCRATCH:-/var/tmp}/kedge-planted-XXXXXX")
trap 'rm -rf "$scratch"' EXIT
wanted=" $* " missed=0
chmod 755 "$scratch" # the job is an ordinary user's
cp -r build/{include,lib} "$scratch"

# plant BUG CAMPAIGN WORDS FILE SED-SCRIPT
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  sed "$5" "internal/$4" >"$scratch/planted.go"
  if cmp -s "internal/$4" "$scratch/planted.go"; then
    echo "$1 no longer applies to $4; update its line in $0" >&2
    exit 2
  fi
  echo "{\"Replace\": {\"internal/$4\": \"$scratch/planted.go\"}}" >"$scratch/overlay.json"
  go build -overlay "$scratch/overlay.json" -o "$scratch/bin/kedge" ./cmd/kedge
  PREFIX=$scratch bash "test/privileged/endings/random-endings-$2.sh" >"$scratch/out" 2>&1 || true
  if found=$(grep -m1 "^WRONG: .*$3" "$scratch/out"); then
    echo "caught $1 in $2: $found"
  else
    echo "MISSED $1 in $2:" && cat "$scratch/out"
    missed=1
  fi
}

plant halt-is-requeued requeue "after a person has stopped" launch/ending/decide.go 's/^func (f Facts) byPerson() bool {/&\n\tif true {\n\t\treturn false\n\t}/'
plant guards-sleep requeue "ended unseen" launch/slurm/guard.go 's/if word == ending.Cancelled ||/if true ||/'
exit "$missed"
