/**
 * The servers' heartbeats and the shards' reports, and the routes to servers whose direct link is cut.
 *
 * <p>The logic thread runs it. It may call {@code state}.
 */
package io.shardfence.coordinator.monitor;
