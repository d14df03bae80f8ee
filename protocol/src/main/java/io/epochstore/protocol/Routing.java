package io.epochstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.Comparator;
import java.util.Set;
import java.util.zip.CRC32C;

/** Maps segments to containers, and orders the routes of a container. */
public final class Routing {
    /** Orders the routes of one container from oldest to newest. */
    public static final Comparator<Route> VERSION_ORDER =
            Comparator.comparingLong(Route::getEpoch).thenComparing(Route::getServing);

    /**
     * The optional request header that holds the id of a node that the client cannot use. The receiver relays the whole
     * call to that node. It applies to the methods for which {@link #isServedByOwner} holds.
     */
    public static final Metadata.Key<String> FORWARD_TO_HEADER =
            Metadata.Key.of("epochstore-forward-to", Metadata.ASCII_STRING_MARSHALLER);

    private static final int CONTAINER_ID_MASK = 0xFFFF;

    private static final Set<String> OWNER_ADMIN_METHOD_NAMES = Set.of(
            AdminServiceGrpc.getRunMaintenanceMethod().getFullMethodName(),
            AdminServiceGrpc.getBeginImportMethod().getFullMethodName(),
            AdminServiceGrpc.getImportMetadataMethod().getFullMethodName());

    private Routing() {}

    /** Returns whether {@code method} is addressed to the owner of a container. */
    public static boolean isServedByOwner(MethodDescriptor<?, ?> method) {
        return SegmentServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                || ProtectionServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                || PinServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                || OWNER_ADMIN_METHOD_NAMES.contains(method.getFullMethodName());
    }

    /** Returns the container of the segment called {@code name}. Stored data depends on this function. */
    public static int getContainerOfName(String name, int containerCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        return (int) (checksum.getValue() % containerCount);
    }

    /** Returns the container that issued {@code segmentId}. */
    public static int getContainerOfSegment(long segmentId) {
        return (int) (segmentId & CONTAINER_ID_MASK);
    }
}
