package io.epochstore.objectstore.s3;

import java.net.URI;
import java.util.Objects;
import software.amazon.awssdk.awscore.endpoints.AwsEndpointAttribute;
import software.amazon.awssdk.awscore.endpoints.authscheme.SigV4AuthScheme;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Where a bucket's requests go, and the scope in which they are signed.
 *
 * @param url the bucket's URL, without a trailing slash
 */
record BucketEndpoint(URI url, String signingName, String signingRegion) {
    /** Uses path-style addressing for an explicit endpoint, and the AWS SDK's endpoint rules for Amazon S3. */
    static BucketEndpoint resolve(StoreUri uri) {
        if (uri.endpoint() != null) {
            return new BucketEndpoint(
                    URI.create(uri.endpoint() + "/" + uri.bucket()),
                    "s3",
                    Objects.requireNonNullElse(uri.region(), "us-east-1"));
        }
        Region region = findRegion(uri);
        Endpoint endpoint = S3EndpointProvider.defaultProvider()
                .resolveEndpoint(parameters ->
                        parameters.bucket(uri.bucket()).region(region).disableS3ExpressSessionAuth(true))
                .join();
        if (!(endpoint.attribute(AwsEndpointAttribute.AUTH_SCHEMES).getFirst() instanceof SigV4AuthScheme scheme)) {
            throw new IllegalArgumentException("bucket " + uri.bucket() + " does not accept Signature Version 4");
        }
        return new BucketEndpoint(endpoint.url(), scheme.signingName(), scheme.signingRegion());
    }

    String formatHostHeader() {
        return SdkHttpUtils.isUsingStandardPort(url.getScheme(), url.getPort())
                ? url.getHost()
                : url.getHost() + ":" + url.getPort();
    }

    private static Region findRegion(StoreUri uri) {
        try {
            return uri.region() != null ? Region.of(uri.region()) : new DefaultAwsRegionProviderChain().getRegion();
        } catch (SdkClientException failure) {
            throw new IllegalArgumentException(
                    "store " + uri + " has no region; add ?region=NAME or set AWS_REGION", failure);
        }
    }
}
