# A torn append returned the manifest to a marker that had become outdated

**Found by** a model that read the code of [the manifest's marker](../decisions/manifest-tail.md). A module test then showed it. No release has it.

**How it showed.** After a failed write of `manifest.tail` and a torn append, the next start cut off every record since the old marker, and with them the rows of an ingestion.

**Cause.** A start may return to the marked end only because no later record has had an irreversible effect. A failed write was only logged, and the effects went on.

**Fix.** A failed write deletes the marker. The next edit tries to write it again.

**Cost.** Until then the manifest's last page has no copy, and the loss of its records goes undetected. If the deletion fails too, the old marker stays.

**Test.** `ManifestMarkerTest.tornAppendAfterAFailedSaveUndoesNoRecord`.
