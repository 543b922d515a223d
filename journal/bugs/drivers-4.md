# drivers-4: the JSON parser kept the field names of refused requests

**Found by** a model testing the listeners. Invalid plans with new field names of 49,000 characters, sent with the read-only token, ended a coordinator with a heap of 256 MiB.

**Cause.** Jackson's shared symbol table keeps up to 6,000 names, and its default limit for one is 50,000 bytes.

**Fix.** A field name has at most 256 bytes.

**Cost.** None: every name of the API is far shorter.

**Test.** `JsonFormTest.longFieldNameIsRefusedBeforeTheParserRemembersIt`.
