# Keepers that were stopping handed nothing on

Script: `test/e2e/launch/stopping-keepers-hand-nothing-on.sh`. A model found it in release 0.7.0.

**How it showed.** The next job started when the keepers had begun to stop for their limit. It waited beside them until they were ended, and went on without the last checkpoint and a pin.

**Cause.** A reason to stop went before an heir, and the last drain then ran where nobody answered one.

**Fix.** An heir goes before any reason but a halt, and the last drain goes back to the supervisor as soon as one is ready. Keeping the keepers in the supervisor until they are drained was the other way. That would have needed a second copy of the last drain's rules for giving up.

**Cost.** In their last drain, the keepers ask for one more status a second. After `kedge halt`, the next job still waits for their drain.
