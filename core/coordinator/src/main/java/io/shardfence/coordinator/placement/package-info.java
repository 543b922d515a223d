/**
 * Replica plans, repairs and the removal of nodes. A plan is computed on a background thread, from a {@code
 * PlacementSnapshot}.
 *
 * <p>The logic thread runs it. It may call {@code job} and the packages below it.
 */
package io.shardfence.coordinator.placement;
