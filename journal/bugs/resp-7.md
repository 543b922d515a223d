# resp-7: a SCAN cursor expires in a tag of 300 large rows

**Found by** a model testing the clients. `SCAN` of a tag with 300 rows of 100 kB returned a cursor that named its router, and that expired with the router's restart. The manual allows that only above 1,000 keys.

**Cause.** A page ended at 256 KiB of keys and values, and `ScanExecution` returned a handle after 64 pages. It did the same whenever the router was short of memory.

**Fix.** Both reasons now apply only once the tag is known to be large. A scan with a tag in its pattern also gets [fuller pages](connectors-4.md).

**Test.** `SmallTagScanTest`, with 1,000 keys and 1,001.

**Cost.** One `SCAN` call can read 1,000 rows of 1 MiB, and inside a small tag it waits for memory instead of replying early.
