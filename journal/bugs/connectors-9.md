# connectors-9: getAll and EXEC refuse requests within their 4 MiB

**Found by** a model testing the clients. `getAll` of 4 values of 1 MiB was `INVALID`, and an `EXEC` of 3.9 MiB got `EXECABORT`.

**Cause.** The first limit counted the result's framing, and the second 128 bytes of heap for each step.

**Fix.** Both count only the bytes that the manual names. The heap overhead still counts in the memory budget.

**Test.** `DataLimitsTest.getAllReturnsFourMibOfValues` and `CommandLimitsTest`.

**Cost.** A read's result can exceed 4 MiB by about 15 bytes for each key.

**Not changed.** A write transaction may return up to 64 KiB more than its documented 1 MiB. That limit decides how an entry is applied, and a stricter one would only refuse requests that work.
