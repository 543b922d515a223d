/**
 * The services that all replicas of a process share: the failure detector, the batches of messages, the sync of the
 * log store and the flush of the state store. They run once in each turn of the event loop, so their cost does not
 * grow with the number of idle groups.
 *
 * <p>The logic thread runs it. It may call {@code log}, and sees a replica only as a {@code HostedGroup}.
 */
package io.shardfence.raft.context;
