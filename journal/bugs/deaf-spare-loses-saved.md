# deaf-spare-loses-saved

Script: `test/privileged/copies/deaf-spare-loses-saved.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A node dies, and the spare in its rack cannot reach data ports for a while. The job goes back to the durable step, and its next saves delete the saved one. That was whole on healthy nodes, and three other spares could read it. The manual may be read to allow it, but only the reader was out of reach. If the link stays down, the job goes back too, but cannot save, and returns to the saved step once the spare is replaced.

**Cause,** by the finder's reading. One reader's failed trial counts against the checkpoint (control/coordinator/restores/reach.go:45, 79). The launcher counts a crash and keeps the node (launch/supervisor/failure.go:62).

**Fix.** None has been tried yet, and the script is expected to fail.
