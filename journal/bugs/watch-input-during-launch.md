# Input that a script brought was moved aside after a crash

Script: `test/privileged/watch/watch-input-during-launch.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A script moves its input in, and the model crashes once. The input is moved aside, and the job ends with 0 and a cold start's result.

**Cause,** by the finder's reading. internal/launch/watched/first.go:89, `takeBack`.

**Fix.** The script's copy looks just like a model's first set, which `early-stop-refused` needs to be moved aside with no question. But input is read. So a launch that saves nothing records the first new set that it read, and a later one that goes on without making that set is refused before it saves. A script that brings its input each time is not affected. If a node dies with the launch, its word is missing.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md), and Kedge no longer guesses from reads. The script now checks that the job is refused without the flag, and that a rehearsal exposes a false one.
