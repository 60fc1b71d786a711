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
# noted_at_death FILE...: whether the agents have noted how their dead SCR ranks left these files.
noted_at_death() { [ "$(find .kedge-writing -type l -printf '%l\n' 2>/dev/null | grep -cxFf <(stat -c '%s %.9Y' "$@" | tr -d .))" -ge $# ]; }
