package io.epochstore.objectstore.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import java.net.URI;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.awscore.endpoint.AwsClientEndpointProvider;
import software.amazon.awssdk.awscore.endpoint.DualstackEnabledProvider;
import software.amazon.awssdk.awscore.endpoint.FipsEnabledProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;

/** The endpoint settings that AWS tools share: system properties, environment variables and the profile, in that order. */
final class AwsSettings {
    private final Supplier<ProfileFile> profileFile = Suppliers.memoize(ProfileFile::defaultProfileFile);
    private final String profileName = ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();

    Optional<URI> findEndpoint() {
        boolean ignored = Optional.ofNullable(System.getenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"))
                .or(() -> findProfileProperty("ignore_configured_endpoint_urls"))
                .map(Boolean::parseBoolean)
                .orElse(false);
        if (ignored) {
            return Optional.empty();
        }
        AwsClientEndpointProvider provider = AwsClientEndpointProvider.builder()
                .serviceEndpointOverrideEnvironmentVariable("AWS_ENDPOINT_URL_S3")
                .serviceEndpointOverrideSystemProperty("aws.endpointUrlS3")
                .serviceProfileProperty("s3")
                .profileFile(profileFile)
                .profileName(profileName)
                // The provider fails without a default endpoint, which is not used.
                .serviceEndpointPrefix("s3")
                .defaultProtocol("https")
                .region(Region.US_EAST_1)
                .build();
        if (!provider.isEndpointOverridden()) {
            return Optional.empty();
        }
        URI endpoint = provider.clientEndpoint();
        checkArgument(
                endpoint.toString().matches("https?://[^@?#]+") && endpoint.getHost() != null,
                "AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL and the profile's endpoint_url must have the form http[s]://host[:port][/path]");
        return Optional.of(endpoint);
    }

    boolean isFipsEnabled() {
        return FipsEnabledProvider.builder()
                .profileFile(profileFile)
                .profileName(profileName)
                .build()
                .isFipsEnabled()
                .orElse(false);
    }

    boolean isDualStackEnabled() {
        return DualstackEnabledProvider.builder()
                .profileFile(profileFile)
                .profileName(profileName)
                .build()
                .isDualstackEnabled()
                .orElse(false);
    }

    Optional<StoreUri.Addressing> findAddressing() {
        return findProfileProperty("s3.addressing_style").flatMap(StoreUri.Addressing::parse);
    }

    /** Does not ask the instance metadata service. */
    Optional<String> findRegion() {
        return SdkSystemSetting.AWS_REGION
                .getStringValue()
                .filter(region -> !region.isBlank())
                .or(() -> findProfileProperty("region"));
    }

    private Optional<String> findProfileProperty(String name) {
        return profileFile.get().profile(profileName).flatMap(profile -> profile.property(name));
    }
}
