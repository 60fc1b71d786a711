# copy-command-hits-original

Script: `tools/copy-command-hits-original`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (plain use, no fault; it needs the agents' documented `--listen` with a fixed port).
- Promise: S12 ("A copy of the store counts as a job of its own"), O12, P8a, B17.
- For users: with a fixed agent port, `kedge reset --store COPY` (or rollback, unpin, keep, halt) acts on the running original job, and deletes its checkpoints and pins.
- How it showed: `cp -r real copy`; a run on the copy ends; the real job runs on the same host and port. `kedge reset --yes --store copy` says "The job has no checkpoints". The copy still has steps 100 200 210, and the real store is empty.
- Cause: a copy keeps the original's credentials for good, and no command or session names its store. internal/control/operator/client.go:262-274 (`look`) compares the location only with the store's own log, which matches once the copy has run. It then dials that store's stale lease, and whichever leader listens there passes the handshake and obeys (internal/control/cluster/service.go:24-27). With random ports it takes a reused port.
- Fix: send the store's location and the epoch's nonce with every command, watcher and session, and have the leader refuse others; the client then takes that address for "no leader". From reading, hand-started agents of the copy can join the original in the same way (epoch/epoch.go:92), if the epoch numbers agree. New credentials at a copy's first claim would close both.
