# A donor's guards gave the heir a last drain

Script: `test/privileged/slurm/donors-guards-end-heirs-pins.sh`. A model found it, in [the guards' unreleased rules](../what-guards-decide.md).

**How it showed.** A job handed over, and its first node died while its nodes still stayed. Its guards then asked the heir's leader for a last drain, after which that leader refused every pin.

**Cause.** The guards left the drain out only for an allocation that was still in the lobby.

**Fix.** They also leave it out once the store's log names [an heir](donors-guards-requeue-it.md).
