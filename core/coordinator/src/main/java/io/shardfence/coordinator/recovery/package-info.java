/**
 * The phases of {@code recover --coordinators}.
 *
 * <p>The logic thread runs it. It may call {@code context} and the packages below it.
 */
package io.shardfence.coordinator.recovery;
