/**
 * The Java client. Start at {@link io.epochstore.client.EpochstoreClient}.
 *
 * <p>Internally, all routing and retry state is confined to one event loop thread. Public classes pass work to it, and
 * results return through one callback thread, so that application code never delays a retry. The requests share this package, since they
 * create its public results and exceptions. The packages {@code loop}, {@code frame}, {@code flow}, {@code call} and {@code path} use none of those.
 *
 * <ul>
 *   <li>An append passes from {@code SegmentWriter} through {@code AppendPipeline}, {@code WriterSession} and
 *       {@code ContainerAppendQueue} to an {@code AppendStream}.
 *   <li>Every other request is a {@code RoutedOperation}, which repeats its attempts at a {@code Destination}.
 *   <li>{@code RouteWatcher} keeps the destinations in the {@code RoutingTable} current.
 *   <li>{@code CallDispatcher} starts each {@code NodeCall} on a channel of the {@link io.epochstore.client.NodeTransport}.
 *   <li>{@code OwnerPath} monitors the calls to one owner, and has another node forward them if necessary.
 * </ul>
 */
@NullMarked
package io.epochstore.client;

import org.jspecify.annotations.NullMarked;
