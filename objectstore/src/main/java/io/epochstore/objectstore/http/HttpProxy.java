package io.epochstore.objectstore.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP proxy.
 *
 * @param headers its credentials, if any
 */
record HttpProxy(String host, int port, HttpHeaders headers) {
    private static final Pattern SUBNET_SYNTAX = Pattern.compile("([0-9a-f.:]+)/(\\d{1,3})");

    /** Returns the proxy that the JVM's system properties, or else the environment {@code variables}, give {@code origin}. */
    static Optional<HttpProxy> findProxy(URI origin, Map<String, String> variables) {
        if (Origins.isLoopback(origin)) {
            return Optional.empty();
        }
        String scheme = origin.getScheme();
        if (System.getProperty(scheme + ".proxyHost") != null) {
            return findInSystemProperties(origin);
        }
        String name = scheme + "_proxy";
        return getVariable(variables, name)
                .filter(_ -> Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToStream(getVariable(variables, "no_proxy").orElse(""))
                        .noneMatch(pattern -> matchesOrigin(Ascii.toLowerCase(pattern), origin)))
                .map(url -> parseUrl(name, url));
    }

    private static Optional<HttpProxy> findInSystemProperties(URI origin) {
        Proxy proxy = ProxySelector.getDefault().select(origin).getFirst();
        if (proxy.type() != Proxy.Type.HTTP || !(proxy.address() instanceof InetSocketAddress address)) {
            return Optional.empty();
        }
        String user = System.getProperty(origin.getScheme() + ".proxyUser");
        String password = System.getProperty(origin.getScheme() + ".proxyPassword", "");
        return Optional.of(
                createProxy(address.getHostString(), address.getPort(), user == null ? null : user + ":" + password));
    }

    private static Optional<String> getVariable(Map<String, String> variables, String name) {
        return Stream.of(name, Ascii.toUpperCase(name))
                .map(key -> variables.getOrDefault(key, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    /** A pattern is {@code *}, a subnet, or a domain that includes its subdomains and may have a port. */
    private static boolean matchesOrigin(String pattern, URI origin) {
        String host = Ascii.toLowerCase(origin.getHost());
        Matcher subnet = SUBNET_SYNTAX.matcher(pattern);
        if (subnet.matches()) {
            return InetAddresses.isUriInetAddress(host)
                    && new IpSubnetFilterRule(
                                    InetAddresses.forString(subnet.group(1)),
                                    Integer.parseInt(subnet.group(2)),
                                    IpFilterRuleType.ACCEPT)
                            .matches(new InetSocketAddress(InetAddresses.forUriString(host), 0));
        }
        String suffix = "." + pattern.replaceFirst("^\\*?\\.", "");
        return pattern.equals("*")
                || ("." + CharMatcher.anyOf("[]").trimFrom(host)).endsWith(suffix)
                || ("." + host + ":" + Origins.getPort(origin)).endsWith(suffix);
    }

    private static HttpProxy parseUrl(String variableName, String text) {
        try {
            URI url = new URI(text.contains("://") ? text : "http://" + text);
            if ("http".equalsIgnoreCase(url.getScheme()) && url.getHost() != null) {
                return createProxy(url.getHost(), Origins.getPort(url), url.getUserInfo());
            }
        } catch (URISyntaxException _) {
            // Its message would repeat the text, which may hold a password.
        }
        throw new IllegalArgumentException(
                Ascii.toUpperCase(variableName) + " must have the form http://[user:password@]host[:port]");
    }

    private static HttpProxy createProxy(String host, int port, @Nullable String userInfo) {
        var headers = new DefaultHttpHeaders();
        if (userInfo != null) {
            headers.set(
                    HttpHeaderNames.PROXY_AUTHORIZATION,
                    "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
        }
        return new HttpProxy(host, port, headers);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
