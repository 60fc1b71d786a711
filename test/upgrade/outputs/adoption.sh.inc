# A job with an output for each rank runs under the old release. It is killed once, finishes, and is extended by a run that dies past its last checkpoint.
# The new release resumes it. Since 0.3.0 the cuts have a list, so such a job is first taken back, and the new release takes it forward again.
# Right: the files are those of an unbroken run, every old cut is as it was, and nothing hidden is left.
export HOW=path
mkdir job; cd job
job() { timeout -k 5 100 "$K" run --dir "$T/k" --ranks 2 "$@"; }
P=$OLD build statistics.c; K=$OLD/bin/kedge
cluster up --nodes 2 --racks 2 --plain-store
job -- ../model 20 12 || no_setup "the old release's job ended with $?"
last=$(id_of 20)
[ ! -e .stats.0000.kedge-cuts ] || op rollback --step 10 || no_setup "no rollback"
back=$(op list --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[-1]["step"])')
job --max-failures 1 -- ../model 30 $((back + 2))
[ "$(cat stats.000? | grep -c "^$((back + 2)) ")" -gt 0 ] || no_setup "the old release's job did not die past its checkpoint"
cluster down
cksum ./*.cut-* >../cuts

build statistics.c; K=$P/bin/kedge
cluster up --nodes 2 --racks 2 --plain-store
[ "$back" = 20 ] || op rollback "$last" || no_setup "no rollback"
job -- ../model 30 27 || wrong "status $?"
has_rows 30 stats.000{0,1}; hides_nothing
cut -d' ' -f3 ../cuts | xargs cksum | cmp - ../cuts || wrong "an old cut has changed"
right "the job went on from step 20, with a file that the old release had left past step $back"
