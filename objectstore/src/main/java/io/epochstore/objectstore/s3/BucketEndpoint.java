package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.s3.StoreUri.Addressing;
import io.epochstore.runtime.Futures;
import java.net.URI;
import java.util.Objects;
import java.util.Optional;
import software.amazon.awssdk.awscore.endpoints.AwsEndpointAttribute;
import software.amazon.awssdk.awscore.endpoints.authscheme.SigV4AuthScheme;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Where a bucket's requests go, and the scope in which they are signed.
 *
 * @param url the bucket's URL, without a trailing slash
 */
record BucketEndpoint(URI url, String signingName, String signingRegion) {
    private static final String DEFAULT_REGION = "us-east-1";

    /**
     * Makes no request to the store. An endpoint in {@code uri} overrides all {@link AwsSettings}. A custom endpoint
     * defaults to path-style addressing, which needs no wildcard DNS record.
     */
    static BucketEndpoint resolve(StoreUri uri) {
        URI explicitEndpoint = uri.endpoint();
        if (explicitEndpoint != null) {
            String region = Objects.requireNonNullElse(uri.region(), DEFAULT_REGION);
            return uri.addressing() == Addressing.VIRTUAL
                    ? applyEndpointRules(
                            uri,
                            S3EndpointParams.builder()
                                    .endpoint(explicitEndpoint.toString())
                                    .region(Region.of(region)))
                    : new BucketEndpoint(URI.create(explicitEndpoint + "/" + uri.bucket()), "s3", region);
        }
        var settings = new AwsSettings();
        Optional<URI> endpoint = settings.findEndpoint();
        Addressing addressing = Optional.ofNullable(uri.addressing())
                .or(settings::findAddressing)
                .orElse(endpoint.isPresent() ? Addressing.PATH : Addressing.VIRTUAL);
        String region = Optional.ofNullable(uri.region())
                .or(settings::findRegion)
                .orElseGet(() -> endpoint.isPresent() ? DEFAULT_REGION : readInstanceRegion(uri));
        return applyEndpointRules(
                uri,
                S3EndpointParams.builder()
                        .endpoint(endpoint.map(URI::toString).orElse(null))
                        .region(Region.of(region))
                        .forcePathStyle(addressing == Addressing.PATH)
                        .useFips(settings.isFipsEnabled())
                        .useDualStack(settings.isDualStackEnabled()));
    }

    private static BucketEndpoint applyEndpointRules(StoreUri uri, S3EndpointParams.Builder parameters) {
        Endpoint endpoint;
        try {
            endpoint = Futures.getCompleted(S3EndpointProvider.defaultProvider()
                    .resolveEndpoint(parameters
                            .bucket(uri.bucket())
                            .disableS3ExpressSessionAuth(true)
                            .build()));
        } catch (SdkClientException failure) {
            throw new IllegalArgumentException(
                    "the AWS settings give store " + uri + " no endpoint: " + failure.getMessage(), failure);
        }
        if (!(endpoint.attribute(AwsEndpointAttribute.AUTH_SCHEMES).getFirst() instanceof SigV4AuthScheme scheme)) {
            throw new IllegalArgumentException("bucket " + uri.bucket() + " does not accept Signature Version 4");
        }
        return new BucketEndpoint(endpoint.url(), scheme.signingName(), scheme.signingRegion());
    }

    /** Returns a URI that resolves to this endpoint, which is that of {@code uri}, without any {@link AwsSettings}. */
    StoreUri qualifyUri(StoreUri uri) {
        if (uri.endpoint() != null) {
            return uri;
        }
        String hostPrefix = uri.bucket() + ".";
        boolean isVirtual = url.getPath().isEmpty() && url.getAuthority().startsWith(hostPrefix);
        URI endpoint =
                URI.create(url.getScheme() + "://" + url.getAuthority().substring(isVirtual ? hostPrefix.length() : 0));
        return new StoreUri(uri.bucket(), uri.prefix(), endpoint, signingRegion, isVirtual ? Addressing.VIRTUAL : null);
    }

    String formatHostHeader() {
        return SdkHttpUtils.isUsingStandardPort(url.getScheme(), url.getPort())
                ? url.getHost()
                : url.getHost() + ":" + url.getPort();
    }

    /** The metadata service may be unavailable for a moment, so its failure does not prove an invalid setting. */
    private static String readInstanceRegion(StoreUri uri) {
        try {
            return new DefaultAwsRegionProviderChain().getRegion().id();
        } catch (SdkClientException failure) {
            String message = "store " + uri + " has no region; add ?region=NAME or set AWS_REGION";
            throw SdkSystemSetting.AWS_EC2_METADATA_DISABLED.getBooleanValueOrThrow()
                    ? new IllegalArgumentException(message, failure)
                    : new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, message, failure);
        }
    }
}
