/**
 * The Java client. Start at {@link io.epochstore.client.EpochstoreClient}. Only the public types of this package are API.
 *
 * <p>Internally, all routing and retry state is confined to one event loop thread. Public classes pass work to it, and
 * results return through one callback thread, so that application code never delays a retry. No subpackage depends on this
 * package: they create its exceptions through an {@code ExceptionFactory}.
 *
 * <ul>
 *   <li>{@code append}: an append passes from {@code SegmentWriter} through {@code AppendPipeline}, {@code WriterSession} and
 *       {@code ContainerAppendQueue} to an {@code AppendStream}, within the limits of {@code flow}.
 *   <li>{@code read}: range reads, listings and tail subscriptions.
 *   <li>{@code route}: every request but an append is a {@code RoutedOperation}, which repeats its attempts at a
 *       {@code Destination}. {@code RouteWatcher} keeps those current, and {@code CallDispatcher} starts each call.
 *   <li>{@code path}: {@code OwnerPath} monitors the calls to one owner, and has another node forward them if necessary.
 *   <li>{@code call}, {@code frame} and {@code loop}: single calls, their sockets, and the two threads.
 * </ul>
 */
@NullMarked
package io.epochstore.client;

import org.jspecify.annotations.NullMarked;
