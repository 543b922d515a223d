# `import` changed a value of a UTF-16 file that had an unpaired surrogate

**Found by** a model that imported damaged files. The surrogate and the next character became U+FFFD, and the command exited 0.

**Cause.** Jackson detects UTF-16 itself, and reads it with a decoder that replaces malformed input.

**Fix.** A file with a byte order mark of UTF-16 is read through a decoder that reports it, and Jackson's detection is off. UTF-16 without a mark, and UTF-32, are now refused as invalid JSON.

**Test.** `RowLineEncodingTest`.
