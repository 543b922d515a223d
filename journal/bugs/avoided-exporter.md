# Any refusal of a follower's file kept that follower from exporting for 30 s

- **Found by** a model that read the code. A unit test then showed it.
- **How it showed.** A recipient that waited for a member or for space, or had rewound its cursor, refused a file. The donor's leader then exported for 30 s without that follower. It cost speed only.
- **Cause.** A refusal does not say that the fetch failed, so the donor assumed it of each.
- **Fix.** The follower is avoided only if the recipient waits for nothing, and its cursor is where one of the answered requests begins.
- **Wrong guess.** The report also named a change of leader. That refusal has no cursor, and never counted.
- **What remains.** A recipient whose store is congested refuses like one whose fetch failed. Telling them apart needs a new field.
- **Test.** `CopySenderTest.followerIsAvoidedOnlyIfItsFileMayHaveFailed`.
