# A job's last checkpoint waits behind the drain in hand

Script: `launcher/deadline-behind-drain`. A model that tested `kedge run` found it. **It is open**, and no fix has been tried.

**How it showed.** A job that had waited for durability with a timeout got its last checkpoint into the store after 88 s, for a deadline of 76 s.

**Cause.** A drain that anyone has waited for is never left, so the last checkpoint can need two drains. `kedge run` allows for one and a half.

**What to try.** Let the last drain of `kedge run` take over from one that nobody waits for any more, or allow for the rest of it.
