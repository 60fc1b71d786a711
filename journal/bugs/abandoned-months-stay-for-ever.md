# Months that a rollback left behind were never deleted

Script: `abandoned-months-stay-for-ever`. A model found it.

**How it showed.** Under the rule `2,3000steps:1000`, the months after a rollback's step stayed however far the job went on.

**Cause.** A term kept up to its count of abandoned checkpoints, until as many later periods had passed.

**Fix.** An abandoned checkpoint leaves a term once the job's own durable line has reached its period. To delete them all after two saves was weighed, but a mistaken rollback, or a restore that passed over checkpoints which were only out of reach, would then cost months that have no substitute yet.

**Test.** The script.

**Cost.** None. If the job never gets as far again, they stay.
