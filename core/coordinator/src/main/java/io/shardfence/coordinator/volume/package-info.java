/**
 * The snapshot window, and the survey of restored volumes.
 *
 * <p>The logic thread runs it. It may call {@code context} and the packages below it.
 */
package io.shardfence.coordinator.volume;
