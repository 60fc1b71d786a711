# A store whose path is not UTF-8 made the agent panic

Script: `store-path-panics`. A model that tested the control plane found it.

**How it showed.** With a Latin-1 letter in the store's path, the agent panicked as it wrote its first claim.

**Cause.** The log holds the path as a protobuf string. The flags were checked for UTF-8, but not the path that their links lead to.

**Fix.** The agent refuses that path by name, before it writes anything.

**Test.** The script.

**Cost.** Such a store cannot be used under that name. It never could.
