# A leg finishes on evidence

## The problem

In release 0.7.0 a leg finished if its command exited with 0 and the job had any later step than the leg before. Testers got that with no model running, with a shorter leg, and with a signal to the model. The tool then went on with the wrong input.

## The design

The store has a record of the leg that is launched: its span, its tries, the step at which it began, and the checkpoint with which its model ended. A leg must have saved a later step itself, and its own model must have run in the last launch or have ended before. The record is kept for each finished leg that another has followed, so it still holds after a rollback into an old leg.

A launch waits at most 10 s for the store to take the record. A try that finds none takes the last leg's end as its beginning, as it must for a leg that release 0.7.0 began.

## What no evidence shows

Take two runs of a model that calls Kedge. In one, its input ends the leg at step 8. In the other it ends at step 3,000, but a daemon sends the model SIGTERM at step 8, and its handler has it save and leave. Both make the same calls with the same bytes, and exit with 0. Linux tells nobody but a tracer of a signal that another process has handled. A model may also leave early for a stop file or a timer of its own, with no signal at all. One run has finished its leg and the other has not, so only the user's word can tell them apart.

| Option | Why it was or was not taken |
|---|---|
| `--last-step` | Taken. It catches every early or late end. |
| Require it | Every script of release 0.7.0 would be refused, and a model with steps of varying length cannot name its last. |
| Launch the model again, and finish only if it then saves nothing | Each leg would pay another launch and a whole restore, about 450 s for the main job, and a script's last output would be written twice. |
| The library wraps the program's signal handlers | It misses `sigwait`, `signalfd`, stop files and every watched model. A program that saves and puts back a handler with `signal` would also call the wrapper with the wrong arguments. |

The last two were weighed and not built.
