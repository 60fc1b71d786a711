#!/bin/bash
# A job with a pin at step 200 is backed up. The store is reset, and a program with another job name saves in it. The operator copies the
# backup over the store, and runs `kedge recover`.
# Wrong: `recover` exits with 0 and does not mention the backup's checkpoints, and the next agents delete them.
# Right (format.md): `recover` "brings back what an unpin or a reset has deleted"; or it says that it cannot, and the files stay.
# With CONTROL=1 the second program has the same job name.
. "$(dirname "$0")/../../lib/lib.sh" pair
name=trial; [ -z "$CONTROL" ] || name=job
pair_up && pair_job 100 durable p200 durable >log || no_setup "$(cat log)"
id=$(id_of 200); pair_down; cp -a "$S" backup
pair_up && op reset --yes && KEDGE_JOB=$name pair_job 5 durable >log || no_setup "$(cat log)"
pair_down; cp -a backup/. "$S"
op recover || right "recover refused"
pair_up && KEDGE_JOB=$name pair_job 6 durable 7 durable 8 durable 9 durable >log || right "the job does not go on: $(cat log)"
swept() { [ "$(find "$S/checkpoints" -mindepth 1 -maxdepth 1 | wc -l)" -le "$(op list --json | python3 -c "import json,sys; print(len(json.load(sys.stdin)))")" ]; }
for _ in $(seq 50); do swept && break; sleep 0.1; done
compgen -G "$S/checkpoints/$id-*/manifest-*" >/dev/null && right "the backup's pin is still in the store"
wrong "recover said nothing of the backup's pin, and the agents have deleted it"
