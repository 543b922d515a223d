# Lookups missed rows if a process had two copies of RocksDB

No release has this bug.

## Symptom

If `TableWriterTest` ran before `StoreFilesTest` in one JVM, 17 of 19 cases failed: `get` returned null for rows that a scan showed. Nothing reported an error.

## Cause

`RocksExtensions` calls two functions through JNA, which opened the library by the path of its file in the cache directory. That was a second copy in two cases:

- A class of RocksJava was initialized before the first store opened. RocksJava then loads a temporary file of its own, and ignores the later request. No such order was found in a node, but only a comment in `Migration` kept it so.
- The cache's path has a symbolic link, and the file is replaced between the two loads. The JVM resolves the link, so neither the name nor the inode matches. This was possible in a node.

The second copy need not be called on a file for lookups to fail: opening a store sets one flag through it. JNA opens with `RTLD_GLOBAL`, so the first copy probably binds its remaining symbols to the second, whose static data differs. That mechanism was not traced.

## Fix

`NativeLibrary.findFunction` asks `dladdr` which file holds the vtable of a RocksDB object, and opens that name with `RTLD_NOLOAD` and without `RTLD_GLOBAL`. So it cannot load anything.

Refusing to open a store after RocksJava's own load was rejected: it makes a harmless order fatal, and misses the second case.

`NativeLibraryTest` runs each order in its own JVM, looks up 4,000 rows and counts the mapped copies. Without the fix both cases above miss row 923.
