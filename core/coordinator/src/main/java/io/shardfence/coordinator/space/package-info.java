/**
 * Disk sizes, growth and the weights of shards.
 *
 * <p>The logic thread runs it. It may call {@code context} and the packages below it.
 */
package io.shardfence.coordinator.space;
