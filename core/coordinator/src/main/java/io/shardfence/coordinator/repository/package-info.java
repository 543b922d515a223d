/**
 * The drivers of backups and of the other repository jobs, their calls to the servers, and their secrets.
 *
 * <p>The logic thread runs it. It may call {@code move} and the packages below it.
 */
package io.shardfence.coordinator.repository;
