/**
 * Pages, digests and table files that are read from a view or a checkpoint, for copies, rebuilds, backups and the
 * scrub.
 *
 * <p>The logic thread requests them, and the page, bulk, export, checkpoint and renewal threads produce them. It may
 * call {@code write} and the packages below it.
 */
package io.shardfence.storage.rocks.snapshot;
