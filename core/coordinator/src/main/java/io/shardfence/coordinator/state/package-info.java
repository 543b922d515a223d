/**
 * The coordinator's replicated state machine: the chunk map, moves, holds, jobs, the topology and command outcomes.
 * Every safety rule is checked here, when an action is applied.
 *
 * <p>The logic thread runs it. It calls no other package of the module, and neither Raft nor the network.
 */
package io.shardfence.coordinator.state;
