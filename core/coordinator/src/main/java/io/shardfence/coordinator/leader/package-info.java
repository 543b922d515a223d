/**
 * Commands, hold expiry and rollback detection. {@code Leader} connects the parts that exist during one term.
 *
 * <p>The logic thread runs it. It may call {@code query} and {@code volume}, and the packages below them.
 */
package io.shardfence.coordinator.leader;
