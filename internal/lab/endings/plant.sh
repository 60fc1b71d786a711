#!/bin/bash
# Shows that the campaigns can fail. Each bug is planted in scratch copies of its files, and a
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

# plant BUG CAMPAIGN WORDS FILES SED-SCRIPT. A bug is in several files if a second guard would hide it.
plant() {
  [[ $wanted == "  " || $wanted == *" $1 "* ]] || return 0
  local file copy replaced=
  for file in $4; do
    copy=$scratch/${file//\//-}
    sed "$5" "internal/$file" >"$copy"
    if cmp -s "internal/$file" "$copy"; then
      echo "$1 no longer applies to $file; update its line in $0" >&2
      exit 2
    fi
    replaced+="${replaced:+, }\"internal/$file\": \"$copy\""
  done
  echo "{\"Replace\": {$replaced}}" >"$scratch/overlay.json"
  go build -overlay "$scratch/overlay.json" -o "$scratch/bin/kedge" ./cmd/kedge
  PREFIX=$scratch bash "test/privileged/endings/random-endings-$2.sh" >"$scratch/out" 2>&1 || true
  if found=$(grep -m1 "^WRONG: .*$3" "$scratch/out"); then
    echo "caught $1 in $2: $found"
  else
    echo "MISSED $1 in $2:" && cat "$scratch/out"
    missed=1
  fi
}

plant halt-is-requeued requeue "after a person has stopped" "launch/ending/decide.go run/try.go" 's/slurm.IsRequeueOf(halted)/false \&\& &/; s/^func (f Facts) byPerson() bool {/&\n\tif true {\n\t\treturn false\n\t}/'
plant guards-sleep requeue "ended unseen" launch/slurm/guard.go 's/if word == ending.Cancelled ||/if true ||/'
exit "$missed"
