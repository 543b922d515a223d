/**
 * What an application of Raft sees: the {@code Replica} that it calls, the {@code StateMachine} that it implements,
 * and the options. The implementation is in the subpackages, and {@code host.RaftHost} is its entry point.
 *
 * <p>The logic thread runs it. It calls no subpackage.
 */
package io.shardfence.raft;
