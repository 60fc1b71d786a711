#!/bin/bash
# A store is copied while its job runs. The copy gets step 100's manifest, but the job deletes that checkpoint before the copy has all its
# data. The copy's log and its newer checkpoints are whole. It is put in the store's place, and the operator runs `kedge recover`.
# Wrong: `recover` pins the fragment, which the job never pinned. Every `kedge run` then ends with 7, until somebody unpins it.
# Right (format.md): `recover` "lists every manifest again and pins the whole ones", and the job ends with 0.
# With CONTROL=1 the copy has all of step 100.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable >log || no_setup "$(cat log)"
id=$(id_of 100)
mkdir copy; cp -a "$S/checkpoints" copy/
[ -n "$CONTROL" ] || rm copy/checkpoints/*/01/*.bundle || no_setup "no file"
pair_job 200 durable 300 durable 400 durable >log || no_setup "$(cat log)"
gone() { ! compgen -G "$S/checkpoints/$id-*" >/dev/null; }
within 120 gone || no_setup "step 100 was not deleted"
pair_down; cp -a "$S/." copy
rm -rf "$S" k/node?/store-*; mv copy "$S"
op recover || no_setup "recover"
pair_up || wrong "the agents do not start"
pair_job 500 durable >log; status=$?; tail -1 log
grep -q "restored step 400" log || no_setup "$(cat log)"
[ $status = 0 ] && right "the job ended with 0"
wrong "recover pinned a checkpoint that is not whole, and the job ended with $status"
