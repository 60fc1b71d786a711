# nan-guard-blind

Script: `test/privileged/copies/nan-guard-blind.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A mask moves between 200 and 210 cells. The array gains 40 lasting NaNs. The status stays OK, and every earlier checkpoint is deleted.

**Cause,** by the finder's reading. format/floats/blowup.go:162 asks for a quarter more, and format/floats/calm.go:27 moves the calm point up to the new trough.

**Fix.** None has been tried yet, and the script is expected to fail.
