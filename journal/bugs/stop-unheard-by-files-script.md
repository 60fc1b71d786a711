# A stop with no status never ended a `kedge files` script

Script: `test/privileged/launch/stop-unheard-by-files-script.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A signal comes while the leader is paused. A `kedge files` script goes on for 30 more saves.

**Cause,** by the finder's reading. launch/supervisor/stop.go:111 and :74.

**Fix.** The run against which later saves are compared is taken from the first status after the stop.

**Cost.** None.

**Elsewhere.** Withholding each status from every scenario found four more. See [A verdict from evidence](../a-verdict-from-evidence.md).
