# Leads about stores

These were suspected in 0.5.0, with no script. This is what became of each.

| Lead | Outcome |
|---|---|
| A directory that cannot be read holds up a start. | Shown and fixed for an old one: `old-directory-unreadable`. The newest still does, on purpose. |
| A rotten `identity.pem` in a bucket stops the agents. | Shown and fixed: `s3-rotten-identity-stops-job`. A rotten `certificate.pem` needs `kedge rekey`, as the agents now say. |
| A store is swapped between the leader's check and its write. | Not fixed. No call of a file system or a bucket makes a write depend on another file. |
| With the newest log entry and its copy deleted, nothing becomes durable. | Left, by reading. It looks like an old backup under running agents, which must change nothing. |
| A log entry that is torn before its copy is written needs `kedge recover`. | Left, by reading. It cannot be told from an entry that was whole and acted on, and has been damaged since. |
| `kedge recover --timeout 3s` fails after it has rebuilt the log. | Left, by reading. The command has then not finished, since its pins follow the search for a leader. |
| `kedge export` waits for a drain that cannot end, or loses its checkpoint to retention. | Not tried. |
| A store over its quota by more than the reserve takes no entry. | Not tried. `kedge recover` with no agents now needs an entry too. |
| Names that BeeGFS or Lustre have not made durable, and links that are not exclusive between mounts. | Not tried, since neither file system was at hand. |
