/**
 * What the parts of one term's leader share: the state, the clock and the proposer.
 *
 * <p>The logic thread runs it. It may call {@code monitor} and {@code state}.
 */
package io.shardfence.coordinator.context;
