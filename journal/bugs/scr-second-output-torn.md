# A torn SCR output passed for the finished one before it

Script: `scr-second-output-torn.sh`. A model that reviewed the fixes to the SCR and VeloC libraries found it.

**How it showed.** A program that opens its own files wrote two outputs at its checkpoint's paths, and died in the second. The next
launch gave rank 0 the second output and rank 1 the first. Release 0.3.0 did the same.

**Cause.** An abandoned output cast doubt only on checkpoints' entries. The first output's entries stayed, so any file at those
paths counted as its result.

**Fix.** An output's entry loses its token if an abandoned output has changed the file. The checkpoint is then put back, and both
outputs' files are set aside.

**Tests.** The script, which failed before the fix.

**Cost.** None.
