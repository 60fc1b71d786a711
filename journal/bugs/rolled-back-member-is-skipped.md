# A member that was rolled back during its last drain never ran again

Script: `test/e2e/ensemble/rolled-back-member-is-skipped.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** An operator rolled a member of an ensemble back while its last drain went on. Every later run said that it had already finished, with status 0.

**Cause.** The mark of a finished member was taken from the store as that was after the drain, and so had the rollback in it.

**Fix.** A member whose newest durable checkpoint does not follow from its model's last is not marked as finished.
