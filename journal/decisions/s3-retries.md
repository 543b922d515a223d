# Retries of S3 requests

## Problem

In 0.6.2 an outage of 5 s failed a request for good: the SDK's six attempts took about 3 s. A data file that S3 refused from its headers was sent 18 times in a second, and its error lost its code, because the JDK's HTTP connection
drops the body of a refusal of `Expect: 100-continue`. Without the code, the SDK did not recognize throttling.

## Options

| Option | Verdict |
|---|---|
| More attempts in the SDK's strategy | Its token bucket still ends retries during an outage. It also retries every `IOException`, so an untrusted certificate would be reported only after a minute. |
| The SDK's timeout for a whole call | It also cancels a large upload that is making progress. |
| A duration from `--timeout` | A scheduled job has no command, and jobs repeat a failed task anyway. |
| **One loop for every request, for a minute, with the SDK's backoff and without its retries** | Chosen |

A server error, throttling, a broken connection and a cut response are transient. Throttling backs off from 1 s to 16 s, and the others from 0.1 s to 8 s. Each page of a listing is retried by itself. `Expect` is off, so a refused
file costs its upload. A batch deletion answers 200 even if some keys were throttled, which 0.6.2 reported as a failure; the batch is now repeated.

The price is that a wrong port is reported after a minute.

## Versioning and Object Lock

S3's documents say that a deletion without a version id only adds a delete marker, which retention allows, and that a locked bucket needs `Content-MD5`, which every upload has. So nothing had to change.
Deleting old versions was rejected: people enable versioning so that the backup's credentials cannot destroy backups. `S3BackupTest` runs on both kinds of bucket in SeaweedFS. Amazon S3 itself was not tried.
