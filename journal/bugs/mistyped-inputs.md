# mistyped-inputs: Mistyped files, paths and fields were silently misread

**Found by** a model testing an operator's mistakes, each once. Every command exited 0.

| Input | It was read as | Now | Test |
|---|---|---|---|
| `10.0.0.7 db7`, `db7 db8` or `zone-a db7` in a hosts file | A host and a zone of its own, so two replicas could share a real zone | Refused unless the header is `host zone`. `node add` needs that header for every zone that the cluster lacks. `init` knows no zones, and judges by the shape of the fields. | `MistypedHostsTest` |
| `root@db7` | Host `root` in zone `db7` | Common login names are refused. Another one is refused as a new zone, or as a host in two zones. | The same |
| A second byte order mark in a keys file | Part of a key | It is skipped. | `ExportFilesTest` |
| Quotes, spaces or a final comma around a key | Part of the key, so an undo omitted that row | The export also reads the trimmed key, and exits 2 if only that one selects something. | The same |
| `--repository s3:/bucket/x`, `host:/b` or `~/b` | A directory below the working directory | Refused. `./` before it names such a directory. | `MistypedPathsTest` |
| `--output=~/file`, and every other path option | A directory with the name `~` | Refused. | The same |
| A null `grace_ms`, `volume_snapshots` or `release_after_ms` | The default, which guarantees less | `invalid`, like a null selector | `SelectorFieldsTest` |
| A dangling symbolic link as an output or password file | The link was replaced. | Refused. | `ExportFilesTest` |

**Options for the keys.** Trimming every line, or refusing every padded one, would break the keys that do have spaces or quotes, which the manual allows. Exporting both keys could undo a row that nobody listed. Only the rows tell the cases apart.

**Other forms.** The hosts, keys, import, token, key and cluster files were then each saved in 10 to 45 other forms, such as with other line ends, encodings and separators. None was misread. A key file with other line ends is another key, which the message now says.

**Cost.** Some valid hosts files now need the header. With `--since-backup`, a padded key that has not changed is refused if its trimmed key has. `init` still cannot tell `web db` from a host and its zone.
