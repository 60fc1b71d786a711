# A successor took the keepers for a rival

Script: `test/e2e/launch/successor-refused-by-keepers.sh`. A model found it in release 0.7.0.

**How it showed.** A job with `--take-over` that was starting as the large job went to its keepers exited with 10, in one try of five.

**Cause.** `kedge run` knew keepers by their leader's own node, which that leader's first statuses do not list.

**Fix.** The status says so from the store log.

**Cost.** The status has one more field.
