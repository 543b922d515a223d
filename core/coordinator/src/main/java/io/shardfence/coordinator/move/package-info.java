/**
 * Copies in progress, their directives and cutovers, and the load of each shard.
 *
 * <p>The logic thread runs it. It may call {@code space} and the packages below it.
 */
package io.shardfence.coordinator.move;
