# misc-3: a hosts file's header became a server

**Found by** a model testing `init`.

**How it showed.** The headers `Server`, `fqdn` and `hostname datacenter` became hosts. `DB1` and `db1`, or `Zone-A` and `zone-a`, counted as two failure domains.

**Cause.** The list of titles was short, and names are compared exactly.

**Fix.** More titles are known. A first line that could be a host or a title, and two spellings of one name, get an error that says so.

**Test.** `InitCommandTest`.
