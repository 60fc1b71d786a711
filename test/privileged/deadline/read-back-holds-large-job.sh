#!/bin/bash
# A pin has become durable, and two later saves have begun its read-back from a slow store. Keepers then take the job over. No fault.
# Wrong: the large job stays on all its nodes until the keepers have read the pin back, which comes after or beside their whole last drain.
# Right (docs/reference/keeper-job.md): it ends with 75 once every kept checkpoint is durable or in two of the keepers' domains.
# Takes about 20 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts slowfs
slow_store 0 4; touch "$T/fast"
need keeper-job
begin a --hosts 'a[1-4]' -- ./model $((3 << 20)) # 96 MiB, so 25 s for each drain or read
save_up_to a 1
control || op pin --step 1 >/dev/null || no_setup "no pin"
op drain --wait >/dev/null || no_setup "no drain"
rm "$T/fast"
save_up_to a 3

keepers k --take-over
says a 'has the job; these nodes stay'
gathered="j['keepers']['bytes_done'] == j['keepers']['bytes'] > 0 and not any(c['bundles_short'] for c in j['checkpoints'] if c['state'] == 'saved')"
within 100 holds status "$gathered" || no_setup "the keepers have not gathered: $(op status)"
began=$SECONDS
is_drained() { [[ " $(steps durable --store-only) " == *" 4 "* ]]; }
left_or_drained() { is_over "$a" || is_drained; }
within 110 left_or_drained
is_over "$a" && ! is_drained && { ends a 75; right "the large job left $((SECONDS - began)) s after the keepers had everything, and before their drain had ended"; }
op list; why=$(ask status "j['handover']['waiting']")
within 60 is_over "$a"
logs
wrong "the large job stayed for the whole last drain, and for $((SECONDS - began)) s after the keepers had everything: $why"
