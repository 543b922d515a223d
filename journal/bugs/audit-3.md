# audit-3: a header with a digit or a dot became a server

- **Found by** a model that audited the fixes of this release, with `k8s-node zone`, `node.name zone` and `ec2 az`.
- **Cause.** The fix of archive-8 tested the second field for title words only if the first had no digit or dot.
- **Fix.** The second field is also tested if no other line has that zone.
- **What remains.** A title with a digit or a dot looks like a host if it has no second field, or one that is no known title.
- **Cost.** A file whose first host is alone in a zone such as `dc` needs the header `host zone`. The error says so.
- **Tests.** `InitCommandTest`.
