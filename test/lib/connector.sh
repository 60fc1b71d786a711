# An SCR or VeloC program, $T/model, on two ranks of a local cluster. The script is in the job's directory, $T/run.
need local
C=$T/k
mkdir run; cd run

# job ARGUMENT...
job() { ranks 2 "$T/model" "$@" 2>&1; }
# kept FIELD: prints that field of each listed checkpoint.
kept() { on "$K" list --json | python3 -S -c "import json,sys; print(*(c.get('$1', '-') for c in json.load(sys.stdin)))"; }
# starts FILE: prints the steps at which the ranks say that they start.
starts() { sed -n 's/^rank . starts at step \([0-9]*\).*/\1/p' "$1" | xargs; }
# is_asked ARGUMENT...: whether that restart is refused before any rank has read, and before any file has changed, with the question who wrote them.
is_asked() {
  local before; before=$(cat restart.*)
  ! job "$@" >../log && [ -z "$(starts ../log)" ] && [ "$(cat restart.*)" = "$before" ] && grep -q 'cannot tell who wrote it' ../log
}
# as_they_are COMMAND...: gives the answer that the files are to be read.
as_they_are() { KEDGE_REPLACE=$(sed -n 's/.*set KEDGE_REPLACE=\([0-9]*\).*/\1/p' ../log) "$@"; }
