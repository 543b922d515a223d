# What proves that a repository lacks a file

## Problem

A prune deletes what no listed backup needs, so a listing that is wrongly empty deletes everything. A closed connection ([backup-1](../bugs/backup-1.md)) and a
missing mount ([leads-4](../bugs/leads-4.md)) each gave such a listing. The options were compared by reasoning.

## Options

| Option | Verdict |
|---|---|
| A prune keeps what its first listing needs, and requires the kept backups in its second | Taken, but alone it protects neither a running backup, the next sequence number nor the choice of the newest backup. |
| Every missing directory is an error | `pending/` and `data/` are absent from a new repository, and S3 has no directories. |
| Read the header after each listing | Taken, but alone it misses a mount that returns in between. `UNMOUNT_BETWEEN_HEADER_READS` in `RepositoryFaultTest` is that fault. |
| A name is absent only if its parent's listing lacks it, up to a root that lists the header | Taken. |

## Decision

Each layer proves one thing. `ResponseCheck` proves that an S3 response is whole. `CheckedStore` proves that an answer came from this repository; its two
methods that prove nothing say so, and serve only callers for which an absence repeats work or is checked again. `Pruner` deletes only what those answers show to be unneeded.

An S3 server that returns a well-formed listing without some of its objects is only partly covered, by the first option. The repository needs strongly consistent listings.
