# field-11: A keys file of 800,000 UUID keys was refused

**Found by** a model following the manual, which allows a million keys. An unstated limit of 32 MiB left 32 bytes for each.

**Cause.** The whole file was held as bytes, as a copy, and as text.

**Fix.** It is read line by line, up to 128 MiB, which the manual states. A million keys of 1 KiB would take 1 GiB of the heap of a node that runs the export for an HTTP caller, so a limit on bytes stays.

**Test.** `KeyListFileTest.millionKeysFitUpToTheSizeLimit`, at the limit and one byte above.
