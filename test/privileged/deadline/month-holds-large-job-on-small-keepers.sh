#!/bin/bash
# The store has a rule in steps. A month has become durable, and its read-back from a slow store has begun. Keepers take the job over, with
# the room that Kedge asks of them, for two checkpoints, but not for the month as well. No fault.
# Wrong: the large job stays on all its nodes for the keepers' whole last drain, and then for the read-back.
# Right (keeper-job.md): it ends with 75 once every kept checkpoint is durable or in two of their domains. With CONTROL=1 they have more room.
# Takes about 20 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs
slow_store 0 4; touch "$T/fast"
need keeper-job
op keep 2,1000steps:10 >/dev/null 2>&1 || no_setup "no rule"
begin a --hosts 'a[1-4]' -- ./model $((3 << 20)) # 96 MiB, so 25 s for each drain or read
save_up_to a 1
op drain --wait >/dev/null || no_setup "no drain"
rm "$T/fast"
save_up_to a 3
keepers k --take-over --agent "--disk=$(control && echo 500 || echo 255)MiB"
says a 'has the job; these nodes stay'
is_drained() { [[ " $(steps durable --store-only) " == *" 4 "* ]]; }
left_or_drained() { is_over "$a" || is_drained; }
within 110 left_or_drained
is_over "$a" && ! is_drained && { ends a 75; right "the large job left before the keepers' drain had ended"; }
wrong "the large job stayed for the whole last drain: $(ask status "j['handover']['waiting']")"
