# A drain beside a check stopped the job hours early

A model found it, in the [campaigns](../campaigns-of-weeks.md).

**How it showed.** With one pin or month to drain, `kedge run` stopped a job over four hours before its deadline, and gave more than two of them back unused.

**Cause.** The stop allowed for last drains as slow as one that had shared the store with a read-back, or had begun again after a failure.

**Fix.** [That time is taken out.](../the-lead-before-a-deadline.md#a-drain-beside-the-jobs-own-work)

**Test.** `TestTheJobsOwnTrafficDoesNotLengthenADrain`. Every campaign also bounds the time that an allocation leaves unused.

**Cost.** If reads cost writes nothing, and the store slows down during a verify, the stop can be late until a drain is timed by itself.
