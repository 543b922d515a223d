/**
 * The balancer, chunk splits and chunk repair.
 *
 * <p>The logic thread runs it. It may call {@code job} and the packages below it.
 */
package io.shardfence.coordinator.balance;
