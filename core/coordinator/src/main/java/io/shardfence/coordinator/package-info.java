/**
 * The entry point. {@code CoordinatorNode} dispatches messages, and {@code CoordinatorMachine} applies the log and
 * creates the leader of a term.
 *
 * <p>The logic thread runs it. It may call every package of the module.
 */
package io.shardfence.coordinator;
