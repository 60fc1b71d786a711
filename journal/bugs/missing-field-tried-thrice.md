# A restore that could never succeed was tried three times

Script: `missing-field-tried-once.sh`. A model that ran 0.6.0 under Slurm found it.

**How it showed.** A new binary had a field that the checkpoint lacked. Each of three launches paid the model's whole set-up to get the same error, and the last line spoke of a crash loop.

**Cause.** The supervisor saw only an exit status.

**Fix.** An agent keeps the error of a rank's last restore if it is `KEDGE_EMISMATCH`. A launch that fails with one, and has neither restored nor called a checkpoint, is final. `--fall-back` still tries an older checkpoint, which may fit.
