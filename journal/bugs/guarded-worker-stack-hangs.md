# guarded-worker-stack-hangs

Script: `test/privileged/bindings/guarded-worker-stack-hangs.sh`. A model listed it as a lead, and another showed it on 0.5.0.

**How it showed.** Under copy-on-write, a worker thread named a temporary on its own stack, and its next field never returned.

**Cause.** Only the stack of the thread that ends the listing was left unguarded. The worker's next call first touched a guarded page while it held the lock, which the helper needs to serve the fault.
The temporary has to end a few KiB below that call's frame, so the script tries twelve depths.

**Fix.** A field on the stack of the thread that names it is copied. **Cost.** Such a field adds its copy to the pause.
