/**
 * The validation, scheduling and forwarding of operators' requests, on every coordinator.
 *
 * <p>The logic thread runs it. It may call {@code leader} and the packages below it.
 */
package io.shardfence.coordinator.request;
