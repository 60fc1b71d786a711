# A domain of DNS was taken for the rack

Script: `test/e2e/topology/dns-domain-beats-rack.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** With `Hostname,Domain,Rack`, both copies of a shard could lie in one rack, and went with it.

**Cause.** The first heading that matched was taken.

**Fix.** Two columns that could both have the racks, or the hosts, are refused by name. So is a lone `domain` whose values end like names of DNS. [A table is read by its header alone](../reading-tables.md).
