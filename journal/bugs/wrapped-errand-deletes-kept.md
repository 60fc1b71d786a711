# An operator's command under `kedge run` deleted kept checkpoints

Script: `wrapped-errand-deletes-kept`. A model found it.

**How it showed.** A job had run with `--keep 6`. `kedge run -- timeout 600 kedge pin --step 2` then started agents with the default of 2, which deleted four checkpoints before the command ran.

**Cause.** `kedge run` passes the job's `--keep` on only to commands that it knows by their words, and a leader applied a lower one at once.

**Fix.** A lower `--keep` than the store log's takes effect only once the job has made a checkpoint call in that epoch.

**Test.** The script.

**Cost.** The older checkpoints keep their room until that call.
