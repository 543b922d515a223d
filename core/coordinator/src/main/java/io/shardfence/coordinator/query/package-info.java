/**
 * The answers to {@code status}, {@code health} and the lists.
 *
 * <p>The logic thread runs it. It may call {@code balance}, {@code placement} and {@code repository}, and the
 * packages below them.
 */
package io.shardfence.coordinator.query;
