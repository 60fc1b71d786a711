# After `kedge run` dies in silence and its ranks end, `kedge halt` is refused, and the job cannot run again

Script: `test/privileged/launch/halt-refused-after-dead-launcher.sh`.

**Found by** a model that tested the system.

**Class:** HANG. The trigger is ordinary: the machine of `kedge run` loses power, and the ranks end before the user notices.

**Promise:** docs/run.md says: "If the machine of `kedge run` dies in silence, give `kedge halt`: its agents then drain and end, and the job can be run again."

**How it shows:** `kedge halt` exits with 2 and says that no run is going on. The old agents stay. Each new `kedge run` exits with 10, and advises `kedge halt`.

**Cause:** `HoldRope` ends an agent with a silent rope only if the status has `HaltUnixMs`. `halt` in internal/control/coordinator/commands/commands.go records none unless ranks are connected, a launcher has asked within 10 s, or there are donors.

**Release 0.5.0** cannot run the script's set-up.

**Fix.** A leader that `kedge run` has started accepts a user's halt at any time.

**Cost.** None is known. Such agents serve no later `kedge run`, so the halt can stop nothing else.
