# shellcheck shell=bash
# Sourced by the cases of how `kedge run --watch` judges sets. Their models may call `sh ../await STEP`, which waits until that
# step is saved or is said not to be.
. "$(dirname "$0")/../leads/watch.sh"
export K T
cat > ../await <<'M'
for i in $(seq 100); do
  "$K" list --store "$T/store" 2>/dev/null | grep -Eq "^ *[0-9]+ +$1 " || grep -q "set $1 is not saved" "$T/log" && exit 0
  sleep 0.2
done
exit 1
M
