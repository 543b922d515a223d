package io.shardfence.backup.repository;

import java.util.List;

/**
 * What a prune deleted, and what it kept in addition to the newest backups.
 *
 * @param earlierHistoryIds the kept backups of every history but the newest
 * @param pins those that kept a backup which the prune would have deleted
 */
public record PruneResult(List<String> deletedIds, List<String> earlierHistoryIds, List<RestorePin> pins) {}
