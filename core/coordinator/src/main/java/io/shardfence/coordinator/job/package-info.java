/**
 * Drains and reshards, and their capacity checks.
 *
 * <p>The logic thread runs it. It may call {@code move} and the packages below it.
 */
package io.shardfence.coordinator.job;
