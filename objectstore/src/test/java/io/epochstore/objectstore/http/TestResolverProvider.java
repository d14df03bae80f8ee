package io.epochstore.objectstore.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.stream.Stream;

/** Lets a test set the addresses of {@link #HOST}. The JVM loads it as a service, and the build disables its cache. */
public final class TestResolverProvider extends InetAddressResolverProvider {
    static final String HOST = "store.test";

    private static volatile List<InetAddress> addresses = List.of();

    static void setAddresses(String... literals) {
        addresses = Stream.of(literals).map(InetAddress::ofLiteral).toList();
    }

    @Override
    public String name() {
        return HOST;
    }

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return host.equals(HOST)
                        ? addresses.stream()
                        : configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }
}
