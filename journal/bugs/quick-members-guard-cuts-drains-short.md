# One member's guard requeued the job while the others still drained

Script: `test/privileged/ensemble/quick-members-guard-cuts-drains-short.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** An ensemble's first node died. One member had nothing to drain, and the other's step 3 never reached the store.

**Cause.** Each guard drained only its own member's store, but a requeue ends them all.

**Fix.** A member's guard drains every member that was working.

**Cost.** The requeue waits for the slowest. A member whose nodes have all died holds it up for a minute.
