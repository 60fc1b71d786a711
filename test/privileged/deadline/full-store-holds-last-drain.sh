#!/bin/bash
# As full-store-outlasts-deadline, but the job has saved before.
# Wrong: `kedge run` waits past its deadline and --node-wait for as long as the store is full. Right: it ends. CONTROL=1 has room.
FORM=later exec bash "$(dirname "$0")/full-store-outlasts-deadline.sh"
